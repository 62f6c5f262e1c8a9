# B399: a restart without the share silenced a peer's report of a clone

**Found by** following the first advice of [B396](bug-396-a-new-witness-revives-originals.md)'s refusal.

**How it showed.** Two of a shard's nodes and the directory lost the share, and ran on. Clones of the two confirmed a write with the third node, which then told the originals. They were restarted, and served the old value, in two runs of four.
That takes an election without the third node, so the originals must have demoted it. In a run that gave them 20 s for that, they served before any other witness was named, and refilled it as a learner.

**Cause.** A process was fenced only by a *later* start of its id, and a restart is always the latest. The disk was compared with earlier starts only once, and a start that cannot read the witness [goes on](bug-341-directory-vouches-alone.md) by the directory's word.
So a peer's report, and the share itself once it was back, were ignored.

**Fix.** The comparison now lasts as long as the process.

- `MissedStarts` has the earlier starts that the witness or a peer shows and the disk lacks. While there is one, the node has no lease, and its replicas talk to nobody.
- If its restart check has passed all the same, the node notes that in the file `running`, and restarts within its process, as on an old disk. Only a start makes logs count as lost.
- `witness FOLDER` has each running node put the starts that it has seen in the new folder first. So `peer-starts` holds whole marks.
- The directory prunes a replaced start only after its node has had that witness for 60 marks. Before, it did so with its first write after an outage.

**Rejected.** To let no start go on without the witness would miss originals that restart in turn, since each brings the other up to date.
To let no witness refute a report would let a folder from a copy of the cluster make live disks old.

**Cost.** Such a folder can still do so to nodes that have not read the witness since their start, if its own node cannot read it either. If they are most of a shard, it waits for `recover`. `resume` makes a disk old that a peer contradicts.

**What is left.** If every node that knows of the clones is silent, and the share is away, `resume` takes the operator's word.
The check's first form also let the clone go on record after the process had read the witness, and failed: that process ignores the report until it has the share again. Such a clone has the lower serial only if its clock is behind, or it began just before the original's restart, and it must not have seen that start in the witness. The check now leaves this case out.

**Tests.** `MissedStartTest` has the peer, the share that returns and the new witness, on real processes. `MissedStartsTest`, the case marked B399 in `WitnessStoreTest`, and the check `lease.earlier-clone` with the planted bug `restart-silences-a-report`.
