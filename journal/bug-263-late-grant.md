# B263: A paused node revived a deleted user

**Found by** an independent test. A `SETUSER` waited at a paused node. Its sender gave up, sent it elsewhere, and then deleted the user. The node woke and made the user again.

**Cause.** The node carried out an `ACL` command whatever its age, and the directory took a request whenever it came. A request that is held up between the two does the same harm.

**Fix.** A change has two steps. The node reads the users from the directory, with a fence: the directory's place among its requests. It then sends the change as `TopologyChange.Fenced`, which the directory refuses if any request since the fence has named one of the same users. Requests that changed nothing count, or a `DELUSER` that came before the late grant would not stop it. Between the steps the node refuses a command that has sat out a pause or is two seconds old. So the fence is from before anything that the client does after giving up. `acl` takes the fence itself, and needs no clock.

**Not taken.** Testing only the age leaves the way from the node to the directory open. A fence on the epoch of the whole list is simpler, but changes of different users would refuse each other.

**Cost.** Two reads of the directory for each change, and new messages.

**At version 1** no message or row has a place for a fence, so `FencedIds` puts it in the request's id. A read is an empty change there, which leaves a receipt. The change's id names that receipt, and the directory applies the same test from there on. The refusal is stored under a reason that 305d4910 can read. A node or a directory's leader of that release still has the bug, which no later code can change.

**Test.** `RevocationTest.aGrantThatWaitedAtAPausedNodeDoesNotUndoALaterDeletion` and `atVersionOneALateGrantDoesNotUndoADeletion`, and the check `placement.users`.
