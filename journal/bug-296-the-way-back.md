# B296: the way back to a cold copy of d98a959a

**State: two of three parts are fixed.** None loses data. An independent test found all three.

**The copy's nodes exited as removed,** if the cluster had replaced them since. A folder without marks cannot show that it is a copy, and the record has no mark of a removed node, so it took the witness's topology.
Such a folder is now old, and keeps its own. The test is `RestartCheckTest.suchAFolderKeepsItsTopologyThoughItsNodeHasBeenRemovedSince`.

**A second upgrade waits for `recover`,** since the first one's witness has later marks. The folders lack marks just as the cold copy does, which must wait.
To believe a folder whose topology is later than the record's was rejected: a recovered trial copy has one too. Nothing else tells them apart: folders that d98a959a has served from since the way back, and a trial of the cold copy under d98a959a that is then put in the upgraded cluster's place, are the same bytes beside the same witness. Only the operator knows which history counts. Whoever goes back must erase `witness/` and `had-witness`.

One cure was built. `up` gave a new witness to folders that all lack one, if d98a959a had started on each of them, in place, since the witness's last write. The second upgrade then served.
But so did a trial of the cold copy that was moved into the upgraded cluster's place: it answered with the value from before a confirmed write. That trades a wait for a wrong answer, so it was dropped.

**d98a959a crashed on an upgraded folder,** where it should refuse it. Its only refusal is for another format in the file `owner`, which 305d4910 would refuse too, though it must open its own folders until `upgrade`.
But a folder that comes straight from d98a959a shows by its lack of a file `generation`, and its only way back is the cold copy. Its `owner` now gains a line in format 8 before any machine runs. The cost is that 305d4910 refuses it too.
A folder that 305d4910 has opened, or that this release has founded, has no such line. The test is `OldFoldersTest.aFolderIsClosedToAReleaseThatCannotReadItAnyMore`.

`way-back-to-d98a959a.py` shows the open part, and is expected to fail. It builds d98a959a from the repository's history.
