# B196. `conform` blamed a correct shard for a seal that it had stored before the recording

**How it showed.** `ConformTest` failed once: a shard asked for a seal one below its first watermark, and the model could not choose that stamp. It was found while some tests were made strict again.

**Cause.** A shard stores the seals of its last and next period, and goes on with them after a restart. The model began with the three watermarks only. The stored seal is usually one of those, but not if the shard voted
on a later stamp within the period. The stamp from which a shard that has been split calls itself clear was missing in the same way.

**Fix.** The model also begins with those stored stamps.

**Test.** Three cases of `StoredStampsRecordingTest` fail without the fix. The fourth demands that any other stamp is still refused. On real processes, two writes 1.2 s apart, a stop, and a start with `--record` gave the same failure, and that recording passes with the fix.

**Cost.** None. The store is unchanged.

**Review.** An independent review found no false alarm on real processes. Six recordings began on tables in use, after kills, stops and splits. One of them began with thinned votes, and went through a second outage with more thinning, a paused coordinator and a restart.
Recordings from the founding through such outages passed too. Two planted bugs were caught in recordings that began late: a wrong stored seal, and thinning that deletes votes which an absent shard needs.
In that last run one lineage was inconclusive, since its recording began with an attempt in doubt across a split.
