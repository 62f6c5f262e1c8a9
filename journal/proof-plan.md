# The store's plan, and its controls

`./piecewise check store` verifies the plan and runs its checks; `StoreProof` shows the chain of five refinements. A test takes out each layer's refinement
checks in turn, and the plan must be refused.

**Which checks count.** The checker demands the same kinds of crash in all of a plan's checks. The plan takes every default safety and refinement check that allows
intact, empty and older disks. Progress checks, and those that allow fewer kinds of crash to stay small, still run under `./piecewise check` but carry no weight.

**What it does not show.**

- Six drivers are assumed, not discharged: nothing checks that a real participant asks only what "any table client" may, and so on. The model below rejects a request
  that breaks its contract, so the gap is one of sizes and variety.
- It is `atAnySize`: the pieces are checked at different small sizes, and at small numbers of crashes, some at none.
- The log's assumption, one damaged disk at a time, is a guard in replication's checks. The layers above survive any damage, since the log's model does.

## The controls

`--whole` runs three nodes, each with a coordinator and a replica of two shards, all real, so one crash hits every layer. Each layer's own monitors stay attached,
which makes it a fairer baseline than the outer promises alone. It lacks the components' internal invariants.

The outer judge of `whole.promises` shares no logic with any model. Each transaction adds to a decimal digit of its own, so a read shows which transactions reached
which key, and how often. Lost, partial, doubled and misordered commits are then tests on bit masks. A unit test shows it each kind of wrong history.

| Check, on four threads of a machine with a load near 70 | Runs | Steps | Time |
|---|---|---|---|
| `whole.promises` | 2,000 | 9.1 million | 31 s |
| `whole.refines-store` | 200 | 0.6 million | 2 s |
| `whole.refines-connection` | 200 | 0.4 million | 12 s |
| `whole.progress` | 200 | 0.5 million | 2 s |
| `store.on-log-models` (part of the plan) | 600 | 1.1 million | 10 s |

They have found no real bug, nor did another 123 million steps with seed 2 (70 s for each but the connection's). [bugs-table.md](bugs-table.md) compares them with a component's own checks on planted ones.

**Wrong guesses.**

- *The store's model can judge the same workload.* With nine requests open, and more left in doubt, it weighs every order of them: 200 runs did not finish in
  four minutes. The refinement controls keep one request open for each client, and the busy workload goes to the monitor.
- *A client may resend at once.* `whole.progress` was inconclusive. A shard with a stalled attempt answers "busy" at once, the client asked again at once, and that
  loop left room for about 30 timers in 9,000 steps, too few to resolve the attempt. The control's client now pauses on a timer before it resends, and must still get
  every outcome. An independent review agreed that the check was wrong: it is the checker's calm schedule that holds timers back
  while local messages are pending, and the runtime does not.
