# B418: the audit read nothing back once a node had broken down

**Found by** `PlantedBugsTest`. With `old-disk-counts-at-once` planted, the audit reported only `BREAKDOWN`, and none of the lost writes.

**Cause.** The replica that still had those writes was told to overwrite them, and stopped itself. That ended the run at the first fault, about a second after the two others had begun to serve, and before the history showed a loss.
The run did fail, but it did not say that confirmed data was gone.

**Fix.** After a breakdown, if every shard serves within 10 s, the audit reads the history's keys and ids back through a node that is up.

**Cost.** Such a run ends later. A run that passes is as it was.

**Test.** That case of `PlantedBugsTest`, which is unchanged.
