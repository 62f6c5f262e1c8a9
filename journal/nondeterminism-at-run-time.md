# Nondeterminism is caught as code runs

**The problem.** 2,163 lines of whole-program bytecode analysis looked for what could differ between JVMs. It missed [eleven cases](bug-28-set-order.md#what-is-left), since each rests on a value: which keys collide,
what a cast hides, which class a name means. It also refused harmless code that was never even reached, and each rule that was added to it did more of that.

**The decision.** A Java agent puts hooks where the JVM's choices show, and judges the objects that are really there. [A second JVM](second-jvm.md) covers what the agent cannot see.

## How the agent is loaded

| Option | Outcome |
|---|---|
| `-javaagent` | Not built. Every user's pom, IDE and launcher would need a flag with a jar's path |
| The attach API, from a helper process | Not built. It needs a second process, a signal and a socket in `/tmp` that is named by a pid, which is not unique among pid namespaces |
| **The JVM's own diagnostic command, through JMX** | Chosen. It runs in the process and needs no flag. The JVM warns of it, unless it has `-XX:+EnableDynamicAgentLoading`, and a later JDK will demand that flag |

The hooks' class is defined in the boot loader directly, since a jar on the boot class path turns off class data sharing. Hooks have no branches, so stack maps are kept and no class is loaded to work them out.
The JDK's hooks name private classes, so the agent refuses to start if one of them did not apply.

## What is judged, and why so

- **A finding is noted, and not thrown.** A library may catch what is thrown, and an initializer that throws leaves its class unusable for every later test in the JVM.
- **An unseeded `Random` does not get the run's seed, and members are not simply sorted.** That was the first design. It makes a verdict repeat, but it is then a pass that is false in production, and B28's pairs of checks show it: one of each would pass.
  So a draw is a finding, though to make a generator is not. A library gets members sorted here and in another order in the second JVM, since MicroRaft's driver has to look through them.
- **An order is refused, and not explored.** To let the checker permute each iteration and compare would allow any loop whose order does not matter. But initializers and a suite's code cannot be run twice, and for more than three elements
  it is a sample. Instead a sort is allowed when its real elements have no tie, and a stream when each stage is blind to order.
- **A library may read a clock.** Libraries do, for metrics, and the scan allowed it. What B28 needs refused is a reading that is kept, and that shows as a read which the run's repetition lacks.
- **Initializers.** One runs once, perhaps for another check. So its finding taints its class, and the code that uses the class is instrumented again at that moment. To give every read of a static field a hook from the start was not tried: it would rewrite nearly every class.
  The method that sets an initializer off is running already and keeps its old code, so a suite's `checks` and a replay are run again when a taint has appeared. Only one field is tainted if the line just assigns it, and only the class's fields if the initializer touches no other class.

## Wrong guesses

- The stand-ins that copies of hash sets are made of hid the original's doubtful order from the hooks. They now report it themselves, and a copy of a `Set.of` keeps that mark through a snapshot.
- Objenesis counted as user code, and was refused for what the checker asked of it.
- The proxy for a stream was made for the method's return type, which for `sequential` is `BaseStream`. `flatMap` then threw.
- A finding came before any other violation, so `Require.that(false, "no " + object)` was reported as printing an identity hash. The assertion is what the user needs to see.
- Tests that name their cases by making a machine run its initializer before any check, unwatched. Only the second JVM saw those, and only on its sample's path. It now sends its taints back, and the search runs again.

## What it gives up

The scan refused code that no run reached. The agent does not, and a pass never spoke for such code either.

## What it costs

The commit before and the commit after, in turn, three times each, with two threads on three cores of a busy machine. The second JVM ran on those cores too.

| Check | Before | After |
|---|---|---|
| `examples.tickets.office`, the whole command | 2.7, 2.5, 2.9 s | 4.1, 4.3, 4.0 s |
| `examples.two-phase.8`, the search of 1.7 million states | 1.3, 1.3, 1.2 s | 1.3, 1.4, 1.3 s |
| `replication.safety.five`, thousands of steps in 12 s | 787, 709, 650 | 751, 693, 659 |
| `participant.refines-shard.bank`, the same | 157, 205, 158 | 145, 167, 149 |
| `microraft.0.7.guarded.three`, the same | 7,419, 8,339, 9,403 | 6,950, 7,864, 5,608 |

So a command takes about 1.4 s longer, and a short search makes 2 to 6% fewer steps by the medians, but 17% for MicroRaft, whose worst run made 40% fewer. That run was not explained, and the hooks' share was not told apart from the second JVM's.
