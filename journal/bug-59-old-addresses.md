# B59: a node that had joined went back to its peers' old addresses

**How it showed.** A node moved to a new address, which the topology recorded. A node that had come by `--join` then restarted, and answered `-TRYAGAIN` for every shard that the
moved node led, while `status` called everything healthy.

**Cause.** At a start, a node's description counted for more than its topology, since that is how an operator says that addresses have changed. But the description of a
node that has joined is not the operator's. It is a copy that was made at the join.

**Fix.** A node that is started with `--join` prefers its topology, for each member that has changed since the founding. The way of starting decides, and not the description's
field `joined`: a node that `add` has put in a local cluster does get its description from the operator, and must follow `up --port`. It costs nothing.

**Test.** `MovedPeerTest`.

**What is left.** If every peer moves while a node that only coordinates is down, it knows nobody to ask. Erase its folder, and `--join` gives it its old id and the new addresses.

**Review.** An independent review moved all three founders, the last while the joined node was down, so that no address in its description was right. After its restart it served every shard.
