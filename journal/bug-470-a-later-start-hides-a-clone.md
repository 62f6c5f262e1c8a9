# B470: a later start hid a clone's from the peer that had seen it

**Found by** reading the fix of [B399](bug-399-a-restart-silences-a-report.md), and then by a test.

**How it showed.** A peer saw two starts of a node in the witness: a clone's, and one of the original's with a later serial. The original restarted without the share. The peer reported only the start that its disk knew, so that disk counted as current.
The test has real processes, and of the clone only its file in the witness. In the field, the original's start would get there in the directory's record.

**Cause.** `PeerStarts` kept one start for each node, and a hello had room for one.

**Fix.** It also keeps the earlier starts that the witness lists. They go in the file, in the hello, and to a new witness. The witness drops one only after its node has seen it, and then the peer forgets it too.

**Rejected.** To keep the last 16 starts of each node. `witness FOLDER` would have to write thousands of files in a large cluster, for starts that their nodes have long seen.

**Cost.** A hello has up to ten earlier serials, in the entries that the sample of addresses leaves free, so 305d4910 still reads it. A peer that is not yet at its address in the topology may have room for fewer.
To push a clone's start out takes more than ten later ones on record, none of which has had the share for a minute.

**Tests.** `MissedStartTest.soDoesAPeerThatHasSeenALaterStartToo`, `PeerStartsTest`, and the case marked B470 in `NodeGenerationTest`.
