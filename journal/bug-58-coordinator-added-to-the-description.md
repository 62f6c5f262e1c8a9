# B58. A coordinator that is added to the description ends all repairs

**State: open.** An independent review found it at faa236d.

**How it shows.** Every node is restarted with one more `--coordinator`. All are `up` and `healthy`, but a dead node is never replaced, and no split ends.

**Cause.** The directory builds on the founding chart of the description, which now has one more member than the hosts have stored. So each host drops all news, without a word.

**The test.** `known-issues/run B58` runs [coordinator-added-to-the-description.py](../known-issues/scripts/coordinator-added-to-the-description.py), which is expected to fail.

**The fix left to try.** Put the number of founding nodes in the cluster's identity, so that such a description is refused. Log news that does not fit.
