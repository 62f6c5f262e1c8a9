# B503: one original that forgot its clone was enough

**Found by** an independent test.

**How it showed.** Two nodes lost the share, and their clones confirmed a write with the third at another site. One original then restarted 17 times, or once on an erased disk, and the other once. The third came back and reported the clones.
Only the second original was found old, and the first refilled it. Reads got the old value, also once the share was back, and all ended `healthy`.

**Cause.** A disk compares no start below `coversBelow`. That passed the clone's serial when the 17th start pushed out the first, and when the directory logged the erased disk.

**Fix, for the restarts.** A disk forgets starts only when the witness has shown none that it lacks, or if there is no witness. Until then it keeps up to 1,024.

**Cost.** While the share is out, each restart adds about 40 bytes to a row that is written once a second.

**What is left.** Over 1,024 restarts in one outage of the share, and the erased disk. That is no proof, and no fix was tried, for lack of time.
An erased disk knows none of its node's starts, so it cannot tell a clone's from its former disk's. The directory could tell it the last one that it has logged, and the disk could then lack any between that and its own.
But the former disk may have made those itself. And the replica that was refilled from an original is what is stale, so its source would have to make it lost, which no message does today.

**Tests.** The case marked B503 in `RestartCheckTest`. `one-original-forgets-its-clone.py` is expected to fail, and passes with `often`, which has the 17 restarts.
