# B269: No user could be revoked without the witness

**Found by** an independent test. With every node up and the witness away, `acl DELUSER` exited with 3 after a minute, and the user went on writing.

**Cause.** Users are part of the topology. The directory took no change while it could not reach the witness, and tells nodes only what the witness has.

**Fix.** The directory logs a fenced change of users all the same. While the witness lacks it, the leader hands the logged users to its node's `UserReplica`. Each replica stores them, enforces them and offers them to its peers, until the topology has them. A node that starts in this state first asks the directory for them. The reply is `-INDOUBT`, since a `recover` from a node that was cut off could still lose the change. It says that the change is in force, and `acl` goes on with its next line.

**Not taken.** Publishing the topology before it is witnessed: after a power cut, nodes would take the witness for one that has gone back.

**Cost.** A machine, a row and messages, which wait for version 2. While users are ahead of the topology, each node sends each peer two small messages a second.

**Why not at version 1,** even if every node is of this release. Version 1 promises that any node may go back to 305d4910 at any time. That release takes users only from the topology, and a topology must not be published before it is witnessed. So a node that went back would let the revoked user in, after the operator had been told that the change was in force. One of the two promises has to go, and `upgrade` is the operator's choice of which. It needs no witness. Until then the operator is never told that the change is in force. `version-1-revokes-only-with-the-witness.py` shows it, and is expected to fail.

**Test.** `RevocationTest.usersAreRevokedWhileTheWitnessIsAway`, and the check `placement.users.witness-away`.
