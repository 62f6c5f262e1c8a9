# B280. A few pipelines of `SETRANGE` killed every node

**How it showed.** An independent test sent twelve pipelines of 1,000 `SETRANGE k 1048575 x`, of 55 KB each. Nodes with the default heap ran out of memory. One pipeline alone had 969 of its commands refused.

**Cause.** A vote built every value that its part would write, and only then compared their sum with the limit of 16 MiB. That decline names the part's last operation, so `PipelineBatch` tried 999 commands, then 998, and so on.

**Fix.** A vote is a dry run (`OpEvaluator.dryRun`): a patched value has only a length until its commit. A batch that is declined as too long is halved.

Counting the offset in a batch's size was rejected unbuilt. A pipeline of patches to one large value would then rewrite that value once for each patch.

**Test.** `PatchCostTest.aVoteBuildsNoneOfTheValuesThatItsPartWouldWrite`, which counts the bytes allocated.

**Cost.** None. See also [B281](bug-281-effects-are-not-charged.md).
