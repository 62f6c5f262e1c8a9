# B490: a node that started on a full disk ended

**Found by** an independent test, and 305d4910 has it too. A node whose disk fills waits, and comes back once there is room. One that was started meanwhile exited with 2, and needed another start. Nothing was lost.

**Cause.** Only later lives of a node wait for their disk. The first is refused for any error, so that a wrong path or permission is reported at once.

**Fix.** Before its first life, a node waits while its disk has under 5 MiB of room. The first form waited only for the 4 MiB of the probe between lives, and an independent test found that a start with just that much still ended.

**Not chosen.** To retry the first life for any error of the disk would make a node hang on a mistake of its operator. So a disk that fails in another way at the very start still ends the process, with the error, and a service manager restarts it.

**Test.** `FullDiskAtStartTest`, on a file system that is really full.
