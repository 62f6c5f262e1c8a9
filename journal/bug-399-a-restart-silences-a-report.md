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

**Tests.** `MissedStartTest` has the peer, the share that returns and the new witness, on real processes. `RestartedOriginalsTest` has the scene that first showed it, with real clones. `MissedStartsTest`, the case marked B399 in `WitnessStoreTest`, and the check `lease.earlier-clone` with the planted bug `restart-silences-a-report`.

## A clone that goes on record late

**Found by** the first form of `lease.earlier-clone`. It failed, and was then narrowed to a clone that is on record before the process starts, which our rule for fault tests forbids. It has its full form again.

**How it showed.** On real processes, with no wrong clock: the share is read-only. Clones of two nodes start, choose their serials, and cannot record them. The originals restart, with later serials, and read the witness.
The share then goes away for the originals, and becomes writable for the clones, which confirm a write with the third node. That node came back and reported them. The originals served the old value, and `status` said `healthy`.

**Cause.** A process that had read the witness once ignored every report of an earlier start, on the belief that an earlier serial is on record earlier.

**Fix.** Each reported serial is put to the witness once, as a later one is. Until a read that began after the report, the process has no lease, its replicas talk to nobody, `status` calls it fenced, and `witness` refuses. That read refutes the report, or shows the start, and then the disk is old.

**Rejected.** To restart as on an old disk after 3 s, like a process that has never read the witness. One folder from a copy of the cluster could then make every live disk old during an outage of the share, and only `recover` undoes that.

**Cost.** Such a folder now stops the nodes that it contradicts until the share is back. With the share in reach, that is about a second.

**Tests.** The check, with the planted bug `a-read-silences-later-reports`. The case `early` of `RestartedOriginalsTest`, and `MissedStartTest.aProcessThatHasReadTheWitnessWaitsForItAgainAfterAReport`.
Two more ways to miss a start were [B470](bug-470-a-later-start-hides-a-clone.md) and [B471](bug-471-a-copied-folder-misses-no-start.md).
