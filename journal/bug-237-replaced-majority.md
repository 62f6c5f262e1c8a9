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

**What is left.** Either side could give way, and each has a pair of runs that it cannot tell apart. In run B, every node loses the share and runs on without a pause. Snapshots of their disks from that moment are started at a site that has the share, and no node that has seen those starts reaches an original.

| Side | Run A, in which it must serve | Why it sees the same in B | What stopping both would cost |
|---|---|---|---|
| The originals | Only the share goes out | The clones write only to the share and to each other | An outage of the share alone would stop every commit |
| The clones | The power is cut at that moment, and returns | The disks and the witness have the same bytes, since the originals write nothing more to the share | No power cut would heal unattended |

The requirements rule out both costs. A snapshot with three marks beyond the record does not pass, and the originals stop as soon as they read the witness or meet such a peer. `originals-run-on-without-the-share.py` is expected to fail.

| What could be bought | Verdict |
|---|---|
| `running` also names the hardware, and a start on other hardware waits for `resume` | It would stop clones on machines whose firmware has another id, and not those in containers on one host, or with the id copied. Every restart of a failed virtual machine or pod elsewhere that needs an election from disks would wait for an operator. Not built: we have no such machines to test it on |
| The originals need a second share to run on | The same pair returns when they lose both, and that outage then stops every commit. Not built |

If a machine's memory is copied, and both copies run, each sees what it would if it had not been copied. Both have the same start, so only a write to the share in each commit could choose one.

**Tests.** `LeaseTest.aMajorityThatHasBeenReplacedAnswersNothingEvenThroughAnotherNode`, the cases marked B237 in `RestartCheckTest`, `WitnessWriterTest` and `WitnessPollerTest`, and the check `placement.old-disks.stale-record`.
