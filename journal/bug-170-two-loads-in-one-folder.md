# B170. A second load in the same folder made the first found a replica that lacked keys

**How it showed.** `node --found --load` was started again while the first still ran, and the second was then stopped. The first exited with 0, the cluster was `healthy`, and 761 of 3,000 sampled keys read as absent.
An independent test of the operator's tools found it.

**Cause.** A load erases its scratch folder as it begins, and the folder's lock was taken only after the sorting. The first load made its files again, and went on without the rows that had been in them.

**Fix.** A load locks its scratch folder before it erases anything, and a second is refused with 2.

**Test.** `LoadingTest.aSecondLoadLeavesTheFirstAlone`.

**Cost.** None.

**Review.** The script now passes. An independent test raced two loads with the first paused, killed or running, and exactly one founded the folder each time, with every sampled key.
