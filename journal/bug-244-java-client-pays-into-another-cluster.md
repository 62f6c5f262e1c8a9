# B244: the Java client paid into another cluster

**Found by** an independent test. A node was stopped, and a node of another cluster took its address. Of 387 payments that were `Committed`, 335 were in the other cluster, and reads gave its values.

**The cause.** The client used whatever answered at an address, and took its list of nodes from that too.

**The fix.** Each new connection first sends `PIECEWISE CONFIG`, and is used only if the founding's id is the client's. That id is random, so two clusters of one name differ. The client learns it from its seeds.
It waits up to 3 s for all of them, and refuses to connect if they disagree. Otherwise the quickest seed would decide, and that may be the stranger.

**Rejected.** A field in `HELLO` saves a round trip, but nodes of 305d4910 lack it. `INFO` needs a right that most users lack. Comparing the lists of `NODES` fails for a new cluster at the same addresses.

**What it costs.** A round trip for each connection, and 3 s in `connect` if a seed is silent. After a `restore`, applications must connect again. The `founding` in that reply is now an interface that clients read.

**What no client can know.** If only another cluster answers at the addresses that a new client is given, nothing distinguishes that from being meant. TLS or a user's password does.

**Tests.** `JavaClientTest.itSendsNothingToAnotherClusterAtItsAddress` and `itRefusesAddressesOfTwoClusters`.
