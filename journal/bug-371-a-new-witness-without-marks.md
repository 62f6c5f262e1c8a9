# B371: `witness` returned before the new witness could vouch for any disk

**Found by** CI, where `WitnessTest.norAfterTwoChangesAndARestart` failed once: after the restart, a node refused `SET` for a minute.

**How it showed.** A loop took the witness away, waited 0 to 1 s, named two others in turn, and restarted all nodes. In its fifth round two nodes waited for `resume`, with a stale record.

**Cause.** A node skips three marks when the witness refuses one (B236). The directory hears of that up to a second later, so its first record in the new witness could be stale. The nodes put their own marks there only at their next tick. In all five rounds the folder had none when the verb returned.

**Fix.** Each node reports whether the present witness has taken its mark, and whether its disk has the topology that names that witness. The verb waits for that on every node that runs on a current disk. After 30 s it exits with 3 and names the nodes. The loop then passed all its twelve rounds.

**Cost.** `witness` takes up to a second longer.

**Test.** `WitnessTest.aNewWitnessVouchesForEveryDiskOnceItIsNamed` demands the marks that the loop found missing.

The same run of CI failed `DamageTest.aNodeThatCannotWriteStepsAsideAndComesBackByItself`, by a race of the test's own. It emptied a folder named `probe` and then deleted it, and the node's trial write deleted it in between. The test now moves the folder away.
