# B296: the way back to a cold copy of d98a959a

**State: one of three parts is fixed.** None loses data. An independent test found all three.

**The copy's nodes exited as removed,** if the cluster had replaced them since. A folder without marks cannot show that it is a copy, and the record has no mark of a removed node, so it took the witness's topology.
Such a folder is now old, and keeps its own. The test is `RestartCheckTest.suchAFolderKeepsItsTopologyThoughItsNodeHasBeenRemovedSince`.

**A second upgrade waits for `recover`,** since the first one's witness has later marks. The folders lack marks just as the cold copy does, which must wait.
To believe a folder whose topology is later than the record's was rejected: a recovered trial copy has one too. Nothing else tells them apart: folders that d98a959a has served from since the way back, and a trial of the cold copy under d98a959a that is then put in the upgraded cluster's place, are the same bytes beside the same witness. Only the operator knows which history counts. Whoever goes back must erase `witness/` and `had-witness`.

**d98a959a crashes on an upgraded folder,** where it should refuse it. The refusal that it has is for another format in the file `owner`, which 305d4910 would refuse too, though it must open the folder until `upgrade`. So while the version is 1, that file cannot make one of the two refuse and the other open. It could be changed at `upgrade`, which was not done.

`way-back-to-d98a959a.py` shows both open parts, and is expected to fail. It builds d98a959a from the repository's history.
