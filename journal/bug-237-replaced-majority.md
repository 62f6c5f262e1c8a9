# B237: a majority that clones had replaced served on

**Found by** an independent test. Two frozen nodes were replaced by clones at the same addresses. The originals woke, reached each other and the witness, read an old value and confirmed a write.

**Cause.** A running node read only the generation in the witness. And the originals' directory overwrote the record that had the clones' starts.

**Fix.**

- A later start of its id in the witness ends a node's [lease](bug-238-given-up-majority.md). A node's present start now stays there as a file, so a listing shows it.
- `WitnessWriter` replaces no record that has later starts of the directory's nodes.
- A start that may be a clone's outwaits the lease, and then reads the witness again. Waiting alone is not enough: the original may have confirmed writes meanwhile, which only its marks show.
- `RunMarker` spares that wait after an orderly stop, and after a crash within the same boot and folder.

**What failed.** The first fix passed the bug's script, and failed `LeaseTest`. Once the clones fall silent, the originals' own directory gave both the record back, by the rule for one replaced process. I had assumed that this makes their logs lost, but a replica that is trusted ignores that notice.
So the directory now gives nothing back while it hears two replaced processes. To restart a replaced process at once was rejected: it would take the record, and the two would restart each other for ever.

An independent test of that fix then showed [B339](bug-339-originals-take-the-shard-back.md) and [B340](bug-340-removed-originals.md).

**Cost.** After a reboot without an orderly stop, an election from disks comes about 5 s later. It needs the witness even if the directory serves, or else `resume`.

**The rest.** Originals that reached their peers, but not the witness, kept a lease. That is cured with [B368](bug-368-originals-wake-before-the-share.md).

**At version 1** hellos had neither that report nor the epoch of [B379](bug-379-a-start-gets-a-false-lease.md), since 305d4910 refuses a longer hello. But it ignores addresses under ids that it does not know, so both numbers now travel there, at any version. That costs up to 4 of the 24 addresses by which a copy is recognized. A node that still runs 305d4910 has no lease at all.
To send the longer hello only once a peer has shown its release was rejected: messages would pass before the report. The test is the case marked B237 in `NodeGenerationTest`.

**What cannot be fixed.** In each pair, the originals get the same bytes at the same times.

- Every node loses the share and runs on without a pause, while clones that have the share serve elsewhere. Or only the share is out. To stop in the first, an outage of the share alone must stop every commit. The clones cannot wait instead: if their disks are from the moment that the share went, they see a power cut with a sound witness, which would then never heal unattended. The requirements rule out both costs. `originals-run-on-without-the-share.py` is expected to fail.
- A machine's memory is copied, and both copies run. Or it is not copied. Both have the same start, so only a write to the share in each commit could choose one.

**Tests.** `LeaseTest.aMajorityThatHasBeenReplacedAnswersNothingEvenThroughAnotherNode`, the cases marked B237 in `RestartCheckTest`, `WitnessWriterTest` and `WitnessPollerTest`, and the check `placement.old-disks.stale-record`.
