# B374: the Java client denied a committed payment whose id held an order's UUID

**Found by** an independent test of the fixes of B245 and B246. The id was a UUID of version 7 from the day before, dated ten minutes ahead. Another client committed it, and `commit` then threw the exception that means "no copy takes effect".

**Cause.** The client measured the deadline from the UUID's time, found it further off than the retention time, and refused without asking a node. That assumed that every sender is this client, and that the retention time never changes.

**Fix.** That refusal is deleted. Every transaction is sent. If a node finds its date too far off, the outcome is `Unknown` at once, with the node's error, since a later copy can commit.

**Not chosen.** Marking the ids of `create`. Another kind of client could still send one, and a restored cluster may have a shorter retention time.

**The same mistake elsewhere.** `Expired` also uses the UUID's time, but only as a time before which no copy was sent. That holds for an order's UUID too.

**Cost.** A lifetime that is too long gives `Unknown` in place of an exception.

**Test.** The first case of `JavaClientTest`.
