# What a shard promises

The commit rule was given: an attempt is committed exactly when every part has a logged yes. These are the choices within it.
None of the alternatives was built, so there are no numbers here; [hot-keys.md](hot-keys.md) has the measured decisions.

**The log keeps votes, not outcomes.** The first sketch wrote an outcome row at each decision. But resolution only ever asks
for votes, and a resent prepare needs the vote's results, so the vote row does for both. A decision then only applies the
writes and frees the seat. It follows from durable votes, so it can be written late, or lost and found out again.

**A decline holds its keys, as a yes does.** Otherwise "operation 3 was false on one shard" and "0 to 2 were true on another"
need not hold at any one point, and `EXEC` could report the wrong failure. It costs a round of waiting at a key near its floor.

**A hint is never a no.** "Not the leader", "overloaded" and "not the owner" say nothing about the attempt, since the network
may have delivered a copy that was served. For the same reason too-old has two answers. Between the seal and the forgotten
mark, a missing vote is a firm refusal. Below that the answer is `Forgotten`, and the outcome is unknown. One watermark would
have made every slow clock an `INDOUBT`.

**Forgetting reads no clock.** Every 30 s a shard seals the stamps that it had seen 30 s earlier, and asks all the others to.
When all have nothing undecided below a seal, the votes there go in one range deletion. Asking everyone is simple and stays
right when slots move. The price: about 9,000 messages a second among 256 busy shards (calculated), and one shard without a
majority keeps every shard's votes on disk until it is back. Tracking each shard's real fellows would lift that. (One shard now asks for all: [forgetting.md](forgetting.md).)

**Ids and deleted keys age in generations**, counted by a timer that each leader restarts, so retention can only run long.
A watch on an absent key was the hard case. A floor that rises when deletions are forgotten would touch every watcher of an
absent key four times an hour. So a version carries its generation, and only a watch older than the retention time fails
needlessly. `JudgeTest` tries every history of up to 9 steps. Adds of different generations do not share a key, or the
version would depend on their order.

**There is no flush request.** A delayed copy would wipe later writes, and it would have to wait for undecided attempts and
touch watches. A scan and ordinary deletes do all that already. They are slow, and leave deleted rows for an hour.

**Undecided attempts sit in reused, numbered seats.** Under their own names, a new leader's scan would cross up to 90 s of
deleted rows. That cost was estimated, not measured.

## The model

It has no locks and no escrow. A vote may be cast if it commutes with every subset of the undecided ones, in every order.
So it is a second definition, not a copy of the code, and no change to the rules of the queues had to touch it.

It does not know who leads, so any unanswered prepare may have its vote. With 11 requests in the air, more than 100,000 model
states explained one run, and the search gave up after 4 runs. With at most two *unanswered* requests to a shard, the same
workload made about 100 runs in 11 s. That is still about 50 times fewer steps a second than under monitors alone, so most runs go to
the monitors, and refinement does its best work in the small exhaustive checks.

## Left open

- Every prepare reads the table for an earlier vote, even for a hot key that is in memory.
