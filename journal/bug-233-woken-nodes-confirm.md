# B233: given-up nodes woke, and confirmed writes that were gone

**Found by** an independent test. Two nodes froze under load, `recover` gave them up, and they woke. Up to 43 of 64 open transactions got `COMMITTED`, and the cluster had none of them.

**Cause.** A node looked at the witness before it took a request, and never before it replied.

**Fix.** `ClientSocket` tests [the node's lease](bug-238-given-up-majority.md) before each reply. Without it a write gets `-INDOUBT`, and a read is refused. The lease is dated from before it was asked for, so it is gone at the first instruction after a pause.
There were two other ways out. Backups and feeds now get the empty answer that sends them to another replica. And another node's coordinator has a lease of its own, so a node that has been replaced, or has had no lease since a pause, drops the messages between coordinators and shards.
Changes of the topology need no lease: they commit only through the witness, which refuses another generation.

**Not chosen.** Holding replies until the lease is renewed would spare a healthy node's clients the `-INDOUBT`. But it needs a second queue, and a reply after such a pause is late already.

At first every node without a lease dropped those messages. `DuplicateIdTest` showed the price: one node without the share, and another paused, stopped the shards that the first led.

**Cost.** A pause of 2 to 3 s leaves that node's open writes in doubt. Each reply, and each remote message to or from a shard, reads the clock. That was not measured.

**What is left.** A process can freeze between the test and the write to the socket. Its reply is then late, as if the network had held it, for a write from before the recovery.

**Tests.** `UnconfirmedRepliesTest`, and `WitnessPollerTest.afterAPauseThereIsNoLeaseBeforeTheWitnessHasBeenRead`.
