# B356: A change of users during `recover` revived a deleted user

**Found by** an independent test of the fix of B264. The witness had a `DELUSER` that the survivors lacked. Clients were retrying `SETUSER`s of other users as the directory restarted. In about one run of three the deletion was lost, and always if the witness was away at that moment.

**Cause.** The leader took a change as soon as it could write. It took back the users of its node's `UserReplica` only at that one's next tick, and once the witness had answered. A change between the two was made on the old list, and gave it the later epoch.

**Fix.** Before a leader first lists or changes users, its `UserRecall` asks its node's replica for the latest. It serves no such request while those are later than its own. Every survivor has the witness's users before the generation begins.

| Not taken | Why |
|---|---|
| A node gives out no fence while the directory is behind it | A fence from before the recovery passes |
| The leader remembers the replica's periodic offer | A new leader may serve before the first one |
| Taking the users back without the witness | Their epoch could take an old directory past a witness that has a later topology |

**Cost.** One exchange within a node for each leadership. If the witness is away during a `recover` that has users to take back, changes of users wait for it, as that `recover` does. The deletion is in force meanwhile.

**Test.** `RecoveredUsersTest.aChangeDuringRecoverRevivesNobody`. No check cuts the directory's log under its users, so the bug is not in the catalogue.
