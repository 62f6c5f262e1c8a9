# B150: on a busy machine, a real failure was not confirmed and a model was suspected

**How it showed.** `StoreDriftTest.aTooStrictModelIsShownWhatRealCodeDoes` failed in 3 of 9 runs on busy cores, in an independent review of [B36](bug-36-blame.md)'s fix.
With half a core for each process, its command said in 4 of 4 runs that the log model "looks too loose".

**Cause.** Steering seldom finds the three elections that this trace needs. What confirms it is the ordinary search on the real log, which follows. That search declared its runs, but was in fact run against the clock,
for half as long as steering had taken and within 12 s for both. If steering used the 12 s up, it made no run at all. So `check` without `--time`, which is bounded by steps, had a diagnosis that was not.

**Fix.** Without a time, a `Budget` is never spent. Steering of the check's own models ends by its count of steps, and the ordinary search makes the runs that it declares. Those depend on the seed alone: not on the clock,
the number of threads, or which trace the check happened to give. There are now 20,000 of them. The clock still bounds the shortest visible trace, shortening, models further down and other failing runs, none of which this confirmation needs.
If the time runs out on one of those other runs, the first finding now stands, where it used to become `undecided`. With `--time` the shares of the time are as they were.

**Test.** The same test, unchanged. With half a core for each process, its command confirmed the failure in 4 of 4 runs. The default seed needs 2.8 million of the search's 12 million steps, and two searches on one thread both ended at step 2,798,324.
Other seeds need 3.3 million on average: 10,000 runs found it with 8 of 10 seeds, and a search of 30,000 found it with all of 24, each within 12 million steps.
So a change to the log will seldom make this search miss, and if it does, it misses on every machine.

**Cost.** A diagnosis without `--time` is no longer over in 30 s. One that confirms nothing is the slowest: see the times below, on four cores. A larger system or a slower machine can take minutes. The violation is told before that.

| Bug and check | Before | After |
|---|---|---|
| `too-strict-table-model`, `table.refines.leaders` | 14 s | 8 to 14 s |
| `draft-is-announced`, `placement.repairs` | 13 s | 40 s |
| `too-loose-table-model`, `participant.refines-shard.stale-leader` | 26 s | 51 s |

**What failed.** At first shortening and the models further down were bounded by steps too, and `placement.repairs` took 185 s.
Steering's threads still share one count of steps, so a failure that only steering can confirm, and only just, can still depend on how they are scheduled.
