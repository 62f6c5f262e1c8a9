# B2042: conformance takes a machine's stop for a crash

**Found by** an independent test. Two tills ran on a node, and their model forgot its count at a crash. When the spare till stopped, a right run failed.
When the main one stopped, was created again and had lost its count, the run passed, though the refinement check found that mistake.

**Cause.** Both validators called `SharedModel.crashed` for every end of a machine: at a stop, and once for each machine of a node that did crash. A stop also excused the sends that were due.

**Fix.** `CrashRule` decides for both. The model is told once for each life of a node, and a stop with a send still due is a violation.

A recording showed a crash only through the machines that still ran. With stops no longer counted, the crash of a node whose machines had all stopped would have been missed.
So `RecordingCursor` now shows it through the last one that stopped.

The store's replicas are stopped from outside, and `LogModel` knows that only as a crash. Its three boundaries say so with `withStopsAsCrashes`, and `RecordRouter` leaves out the crash of a machine that has stopped.
So the store's guides get the same entries as before. Turning stops into crashes in the router would have been shorter, but an excerpt would then tell of crashes that never happened.

**Cost.** A user's model that relied on the old rule needs the same call. The validators have a new field, so an excerpt from before does not replay.

**Not changed.** Every crash is reported as `INTACT_DISK`. The crash of a node on which none of a model's machines started in that life is not shown.

**Tests.** `CrashRuleTest`, with both validators, and `RecordingTest.aCrashShowsEvenIfEveryMachineHadStopped`.
