# Two recoveries could both begin a generation

**Found by** reading, when [generations](generations.md#interruption) were designed. It has not been seen on real processes.

**Cause.** A node compared the witness's generation with the one that `recover` had seen, and then added its own. Two nodes could both compare first. Both runs went on, and the survivors of the lower generation set their stores aside.

**Fix.** `WitnessFolder.beginAfter` writes its draft, deletes every other such draft, compares, and renames. Of two, the one whose draft came later either deletes the other's or sees its result. So the comparison and the write are one step, as the checks assume.

**Not taken.** A lock, or a claim that is created exclusively: a crash leaves it behind, and to break it brings the race back.

**Cost.** Both may fail, and say to run `recover` again.

**Test.** `WitnessFolderTest.ofTwoRecoveriesThatSawOneGenerationAtMostOneTakesEffect`.
