# B472: `status` advised bringing back a witness that was there

**Found by** an independent test.

**How it showed.** All nodes restarted after an outage of the share, which was back. The witness's line rightly said that the record was stale, but each shard's cure was "bring the witness back", which changed nothing.

**Cause.** A shard's diagnosis knew only that its nodes were `waiting`, and not why.

**Fix.** If all of those have read the witness and found its record stale, the cure says so. It is then to start every node on its latest disk, and failing that `resume`. The cause in the JSON is still `waiting`.

**Tests.** The case marked B472 in `ClusterSnapshotTest`, and `StaleRecordTest.disksFromAnOutageOfTheShareWaitForResume`.
