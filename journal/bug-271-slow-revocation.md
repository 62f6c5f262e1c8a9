# B271: Behind a partial cut, a revocation took many seconds

**Found by** an independent test. A node that reached only one peer let a deleted user write for up to 30 s.

**Cause.** A node without the directory asks one random member a second for news, in reach or not.

**Fix.** A node that has new users tells every peer their epoch, twice a second, until that peer shows the same. A peer that is behind fetches the topology from it.

**Not taken.** Having the node ask all members each second. It begins only after two seconds of silence, and loads every large cluster whenever its directory is electing.

**Cost.** One small exchange between each pair of nodes for each change, from version 2 on. A cluster without users sends nothing.

**At version 1** it stays open, though a fix is possible. Any peer may be of 305d4910 by the time that a message arrives, and version 1 has no message by which a peer shows its users. A node could send every peer the topology blindly, for ever. That was not built: `upgrade` closes the gap.

**Test.** `RevocationTest.aChangeReachesANodeThroughItsOnlyPeer`.
