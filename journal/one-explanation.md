# One explanation is enough

**The problem.** Deep refinement was 12 to 50 times slower than deep safety. In 8 s the participant's refinement checks made about 40
runs each, and the connection's 12. Those are the checks that see a wrong value, so they mattered most and got least.

**The wrong guess** was that copying model states was the cost, and that a faster copier would do. A profile put 80% of the
acceptor's time in closing the set of candidates under hidden steps. Copying was half of that, so a free copier would have gained
less than a factor of two. The waste was in keeping every explanation of a run that nearly always has one.

| Option | |
|---|---|
| Step the model in place, with a guide for each model that names the step behind each output | Not built. It is what `conform` does, but each new model would need a guide before it could be searched |
| A second, simpler stepper for models that are one machine | Not built. A model would then mean two things, which is trap 4 |
| Look for one explanation, on the acceptor's own states and steps | Built: `refine/Witness` |

A witness takes hidden steps as late as it can. When it is stuck it follows the cheapest lead, where six events back cost as much as
one more hidden step. It runs an offered step only if steps with that first word have been seen to send that class of message, and
first tries the one that explained the same output last time. After 3,000 tries it gives up and the acceptor decides. So a wrong
hunch costs time and never an alarm.

**Measured** over a whole plan: 171,417 visible steps took 328,239 tries, and the acceptor was asked 8 times. The steps below were
made within the whole plan on a busy machine, and busier the second time, so each is also given against a safety check of the same
component in the same run.

| Check | Steps before | Safety was faster by | Steps after | Safety was faster by |
|---|---|---|---|---|
| `participant.refines-shard.bank` | 15,200 | 11 times | 34,349 | 1.5 times |
| `replication.refines-log.moving` | 36,415 | 8 times | 70,550 | 1.4 times |
| `table.refines.deep` | 80,564 | 6 times | 65,246 | 1.8 times |

That made refinement cheap enough to judge made-up workloads, for which nobody could write invariants.

**A hunch that could not be corrected.** A kind of step that had shown only some classes of message was never run for another, so the cache could not learn that it sends that too, and the acceptor does not teach it.
When a change to the participant shifted the runs of `participant.refines-shard.anything`, one such miss came late in a run, and the acceptor used up 8 GB. Allowing 200,000 tries did not help: none of 414 misses became a find.
Now a stuck witness first runs every step of its 32 nearest candidates, and searches again if that has shown anything new. That ended 133 of 150 misses. The same 1,568 runs took 59 s on four shared cores, where the suite had given up after 349.

**What it gives up.** A model state that the witness never visits might have rejected an input. Exhaustive search still tracks them
all, and so does one deep run in 16.

**Where it fails.** In the shard's model time passes by a hidden step, and the proof that it did comes hundreds of events later. The
witness runs out of tries, and the acceptor then explodes: `participant.refines-shard.long-lived` took 276 s for 840 runs, and
the same across a split did not finish in ten minutes. Such a check stays out of the usual plan.
