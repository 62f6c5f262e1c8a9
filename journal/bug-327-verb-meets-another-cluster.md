# B327: a running backup went on with another cluster

**Found by** an independent test of the operator's tools, at 305d4910.

**How it showed.** A cluster was stopped during a backup, and the restore of an older backup started at the same addresses, with the same secret. The backup began again, copied that one, exited with 0, and named the first cluster. It lacked a write that was acknowledged before it began.

**Cause.** A survey compares each node's identity with the description, but later connections to the surveyed addresses proved only the secret. The feed, `recover`, `acl`, `upgrade` and a pending split or move dialled in the same way.

**Fix.** `Operators.connect` takes the description, and compares the identity on every connection that it makes. It is the only way to an operator's connection. Another cluster's node counts as one that is down.

**Rejected.** Putting the identity into the signed challenge would save the round trip, but nodes of 305d4910 would take that for a wrong secret.

**Cost.** One more request for each connection. Its reply has about 200 bytes for each node of the cluster.

**Test.** `AnotherClusterTest`.
