# B235: a sole founder was founded again beside its running peers

**Found by** an independent test. A cluster had grown from one node and changed its witness. The founder lost its disk, `--found` was run again, and it served an empty store beside two peers that its description listed.

**Cause.** A sole founder's own folder was all that the rule needed, so it decided before it had asked anybody, and never asked later.

**Fix.** A founder asks every described node before it draws an id, and draws none while any belongs to a cluster. If the founders are no majority, it goes on asking afterwards.
Peers may be down, so `--found` also refuses a description with nodes that have joined, unless it restores a backup.

**Not chosen.** To refuse whenever the machine remembers a founding would stop every honest second founding, and does nothing on a new machine.

**Cost.** A first start waits up to a second for described nodes that are silent.

**What is left.** With a description of the founder alone and an unused witness, the command is that of a new cluster, and makes one. The two never mix.

**Test.** `BootstrapTest.aSoleFounderIsNotFoundedAgainBesideItsPeers`.
