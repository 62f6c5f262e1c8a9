# B27. `recover` did not list all that it left half applied

**State: fixed.** An independent review found it at faa236d.

**How it showed.** A transfer between two shards was acknowledged while one replica of the payee's shard was cut off, and that shard's other two nodes were then lost. After
`recover`, balances of 70 and 130 had become 70 and 100, and the command named neither the id nor a key. Nor did it list what two damaged shards awaited of each other.

**Cause.** `recover` asked only the leaders of other shards, and only for their undecided attempts. A vote or an id's outcome did not say where the other parts of its attempt were.

**Fix.** Votes and outcomes of attempts across shards now keep the slots of all parts. Before any shard that may have lost writes is forced, `Losses` reads the table and the log of one replica of
every shard: its leader, or the survivor that it will restart from. It lists each attempt that any of them shows and that has a part on a damaged shard which has neither a vote on it nor has forgotten it.
A shard forgets only attempts that have ended in its own table, so the rest are whole. An attempt with a refusal or a decline anywhere is left out. The list is made for all damaged shards together, and
printed before the first is forced, so an interrupted run has said it too.

**What nobody can know.** Writes whose every part was lost leave no trace, and neither does a plain command whose votes the other shards have forgotten. Keeping them would mean keeping every vote for ever.
For each damaged shard the text has `UNKNOWN` lines and the JSON an entry in `unknown`, with the slots, and with the time before which votes are forgotten if that is later than on the damaged shard.

**Tests.** `RecoverTest.aTransactionThatAShardHasLostWholeIsListed`, and `LossesTest` for two damaged shards and for forgotten votes. `RecoverTest.theDirectoryAndAShardLoseEveryReplica` writes across
both shards again, and demands that the surviving half is kept or listed. It no longer waits for the decision to arrive before it kills the nodes.

**Cost.** A few bytes in each vote and id of an attempt across shards; votes that an earlier build stored have no slots, and are not listed. `recover` reads every id that is kept, and the logs, before it forces a damaged shard.
The list may have too much: attempts that were never acknowledged, that only read, or whose refusal was lost. It ends at 200,000 entries, and then says so. The keys of a decided attempt are named only while the log still has them.
`TXN.STATUS` still says `COMMITTED` for a listed id whose own shard had committed, so the list is the only record of the loss.

**Traces.** The new fields show in eight older traces. Seven were found again with their bugs planted. `declines-starve-a-credit` did not recur in 150 seconds, so, as for [B7](bug-07-moved-deadline.md),
it got the field by hand, and a new checksum. Its bug still shows when it is planted.

**Review.** An independent review lost 3 s of a shard's writes under transfers, and ran `recover` after 75 s, when the others had thinned their votes. It listed 285 attempts. Of 176 transfers that were half applied, 130 were named by their ids.
The other 46 could not be matched one by one: 129 entries had none of their ids and keys, only slots and a time, as happens when the id was on the damaged shard and the logs have been cut. The proportion is what that would give.

It also found a transaction that is half applied and not listed, although its id survives: one whose keys shared a shard when it ran, and were divided by a split before one side was lost. A vote or an id names one slot for each part, not each key.
The `UNKNOWN` line and the documents now say so. They also say that `TXN.STATUS` may go on answering `COMMITTED`, and now warn that a resend does not mend a listed transaction.
