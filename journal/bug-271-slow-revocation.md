# B271: Behind a partial cut, a revocation took many seconds

**Found by** an independent test. A node that reached only one peer let a deleted user write for up to 30 s.

**Cause.** A node without the directory asks one random member a second for news, in reach or not.

**Fix.** A node that has new users tells every peer their epoch, twice a second, until that peer shows the same. A peer that is behind fetches the topology from it.

**Not taken.** Having the node ask all members each second. It begins only after two seconds of silence, and loads every large cluster whenever its directory is electing.

**Cost.** One small exchange between each pair of nodes for each change, from version 2 on. A cluster without users sends nothing.

**At version 1** there is no message by which a peer shows its users. So a node with users shows every peer its topology's epoch, twice a second, until `upgrade`. It uses `TopologyQuery`, on which a node of 305d4910 also fetches what it lacks. That costs two small exchanges a second with each peer.

**Tests.** `RevocationTest.aChangeReachesANodeThroughItsOnlyPeer` and `soItDoesAtVersionOne`.
