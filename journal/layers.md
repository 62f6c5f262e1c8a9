# A strict stack, in which only the leader evaluates

**The problem.** The first design had a participant on every replica, each applying commands from the log and keeping rows in a
table beside it. That is the usual replicated state machine. Three things spoke against it, before any code:

- Every replica would read each account from RocksDB, so three reads for each add, on data far larger than memory.
- Applying a command may have to wait for a disk read, and the log must be applied in order, so one cold key stalls a shard.
- The participant would be checked against two models at once, with a snapshot that spans its state and the table's.

**Chosen.** The log carries blind batches of rows. The table applies them, and offers its leader a replicated map. The participant
runs only where the table leads, works on a speculative state in memory, and holds each answer until the writes before it have
committed. All that it must remember is rows, so a snapshot is the table's business alone. And since replaying blind writes twice is
harmless, a snapshot needs no consistent cut.

Each layer then sees one model. The danger was a table model so tidy that it hides the bugs where commit meets replication. So it
keeps deposed leaders that do not know it, and writes that land after their leader has gone, and real participants run on each of its
replicas. `store/proof` also runs real participants on real tables over the log's model.

**The price.** A new leader must read the undecided rows before it serves, and starts with a cold cache. The log carries rows, which
are larger than commands, though a hot key is written once for a whole batch. The usual design was not built, so none of this is
measured against it.

**Positions and reigns, not indexes and terms.** The checker tracks every model state that could explain a run. If the log's contract
showed Raft's terms, any number of unseen elections could lie between two events, and that set would be endless. So a client sees
only a count of commands, and a local count of the times that it was told to lead.
