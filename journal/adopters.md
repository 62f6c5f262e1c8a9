# What another team needs

**The problem.** An independent study wrote Kafka's replication from the documents alone, and found two of its published bugs. Then its first real node died with exit code 1 and no word.
No page covered disks, the gate could be run only from this repository, and a protocol that assumes TCP could not be written.

## The gate as a Maven goal

| Option | Judged |
|---|---|
| Depend on `piecewise-cli` | It brings the store, whose suites would run too |
| A recipe for `exec-maven-plugin` | Every project would copy the JVM's flags |
| Run inside Maven's JVM | The agent must see classes as they load |
| **A module `gate` without the store, and a plugin that forks it** | Chosen. `./piecewise check` is a subclass of the same command |

The study's project is `examples/isr`. A test installs the artifacts in an empty repository and follows its README, in 99 s on three cores.

## Ordered links

| Option | Judged |
|---|---|
| A fourth kind of network in the checker | Both engines, the reductions, refinement and traces would need a sender on each remote message. And a node does not keep order, so a protocol could pass and then fail there |
| **A class that machines keep, on the links that exist** | Chosen. The checker and the runtime are unchanged, and checks also meet its handshakes and resends. That costs steps, so it suits deep searches only |

Starts cannot be ordered, so the sender cannot number its connections. The receiver names each, and a late request can only break the present one.

## Timers with bounded drift: not built

A bound on when timers fire would be the wrong promise. A paused process handles a request before its overdue timer, so a lease that rests on a timer is unsafe, and such a check would pass it.
A lease needs `elapsedMillis` to be a clock with bounded drift, and timers that are never early. That puts time into the checker's state. The simulator has such clocks for whole nodes.

## Messages without a step rule

Rules read most messages through `forEachSent` and a pattern, so a run cannot show which kinds they judge. A declared list would go stale. So the kinds are read from the rules' bytecode: patterns, casts and class literals.
The constant pool would not do, since it names every nested class of an interface that is mentioned. A kind that a rule names only as an input passes for ruled.

## Timers amid a write

The study's one mistake that both seeds missed needed a timer between a write and its answer. A run may now fire a machine's timers just after it has written or sent a local message, the less often the more it has done so for that kind of step.
In a toy with one such window, 272 of 500 runs hit it, against 11. The study's mistake was not kept, so the gain on real code is not measured.
A gate with it made 50 million steps in all 314 checks, and found no violation.

Only timed searches do this. In declared ones it would change the runs of every seed, and with them which goals and planted bugs are reached within each bound.

## Blame

A monitor was blamed as its piece, so one on a driver blamed the driver. It now blames the sender of the message that it objects to. After a pass, a model or driver that uses no changed class yields the blame to the real pieces that do.
The checks of identity are one driver that calls real classes, and still blame that driver.
