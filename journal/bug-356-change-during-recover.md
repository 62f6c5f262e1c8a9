# B356: A change of users during `recover` can revive a deleted user

**Open.** No fix has been tried.

**Found by** an independent test of the fix of B264. The witness had a `DELUSER` that the survivors lacked. Several clients were retrying `SETUSER`s of other users as the directory restarted. In about one run of three, the deletion was lost.

**Cause,** from the code. `DirectoryLeader.take` admits a fenced change as soon as it may write. `recall` waits for the witness's first answer and for `UserReplica`'s next tick. A change between the two is made on the old list, and gets the later epoch.

**A cure to try.** A node gives out no fence while the directory's users are older than its replica's. Every survivor has the witness's users by then. But `recall` needs the witness, so revocations could then wait for it (B269), and a fence from before the recovery must be refused too.

**Test.** None yet.
