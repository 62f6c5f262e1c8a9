# B2171: an attempt keeps its keys after a reconciliation

**Found by** `check --time 200s --all`, in `participant.recovery.uncertain-id`. The check as declared, with 680 runs, does not find it. **It is open.**

**What the trace shows.** Shard 0 loses its data and is forced. The reconciler inspects shard 2, which only afterwards collects its vote on an attempt. A late part of that attempt reaches shard 0, which holds it, asks shard 2, and is told `Forgotten` for ever.

**Not known.** Whether the store is at fault, or the check's operator, who may stop reconciling too early. It has not been tried on real processes, nor on the code of 0.2.0.

**Test.** `B2171` in the known issues replays the trace.
