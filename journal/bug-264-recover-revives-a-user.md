# B264: `recover` revived a deleted user

**Found by** an independent test. The survivor had been cut off during a `DELUSER`. After `recover` the user logged in again, though the witness had the deletion.

**Cause.** `recover` goes on from the survivors' topology, which has the users, and voids the witness's record.

**Fix.** When `recover` has a node look at a witness, that node hands the record's users to its `UserReplica`. If they are later than its own, it stores them, enforces them and passes them on, as for [B269](bug-269-revoking-without-the-witness.md). The directory takes them in once it leads again. They are on disk, so an interrupted `recover` does not lose them.

**Not taken.** Carrying the users in the subcommand: they would be lost if it were killed after the record was voided.

**At version 1.** The fix first waited for version 2. But all of it happens within each survivor, and the stored list is of a type that 305d4910 knows. So only the talk between replicas waits now.

**Cost.** If no survivor has a change and the witness is lost too, nothing has it.

**Test.** `RevocationTest.recoverKeepsADeletionThatOnlyTheWitnessHas`, and `RecoveredUsersTest.theDeletionIsKeptAtVersionOneToo`.
