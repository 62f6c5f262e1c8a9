# B467: a shard on its former folders waited unexplained, and `recover` said that it had lost nothing

**Found by** an independent test of [B398](bug-398-unrecorded-disks-go-back.md). The part about `recover` was found while checking the cure that `status` was to give.

**How it showed.** While the directory was down, each node of a shard in turn ran on an empty folder and was refilled. A write was confirmed. All then restarted on their former folders.
The shard elected nobody, which is right, but `status` said to wait and to check the network. `recover` said that nothing was lost, named no slots and looked for no half transactions, though the write was gone.

**Cause.** An erased disk [writes no mark](disk-marks.md#who-records-a-start) without the directory, so the former disks pass for current. Only the logs know better: each registration names a folder, and an election counts a replica
that is elsewhere as lost. No report showed that.

**Fix.** A replica without a leader reports its place and its log's registrations (`Places`). `status` calls a member `former_folder` if a fellow has registered it elsewhere since, and says to start it on its latest disk, or else to run `recover`.
`recover` does not count such a log as sound, so it lists what it gives up. No protocol changed.

**Not chosen.** To have the election remember whom it discounted: that is state in a machine for the sake of a report, and only the candidate would have it.

**What remains.** The wait itself, since an election would lose the write. No surviving log has heard of the last node's other folder, so that node is not named at first.

**Test.** `FormerFoldersTest`.
