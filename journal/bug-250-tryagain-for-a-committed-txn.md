# B250: a committed `TXN` ended in `TRYAGAIN`

**Found by** an independent test. A node was paused for 7 s, and 10 of the 16 calls for which redis-py raised `TryAgainError` had committed.

**Cause.** redis-py had sent each again, unseen, and the node refused those copies. On the wire that is true: `-TRYAGAIN` says that this request had no effect, and may follow `+COMMITTED`. But the caller had made one call, and took the word to be about that.

**Fix.** A connection that opens with a library's handshake (`ClientLibrary`) gets `-INDOUBT` for every refused `TXN`, as a forwarded one always has. The socket does this to each reply, so it covers every cause: a pause, a start, a cut, a lost lease, shedding and a shard that is away. A program that writes to the socket itself knows of each copy, and still gets `-TRYAGAIN`. The Java client treats both words alike, and sends the same id again.

**What failed.** The first fix looked up the id of each refused `TXN`. It is deleted.

- A node that is cut off or shedding cannot look, and still said `-TRYAGAIN`.
- A look that finds nothing proves nothing, since the earlier copy may be under way through another node.
- Each look took up to 0.3 s, and those between plain writes ran one after another. After a pause, replies came up to 5.6 s late, which is [B249](bug-249-pipeline-outlasts-its-timer.md) again.

**Why no rule can do more.** A node that is cut off cannot tell a new id from one that has committed elsewhere: it gets the same bytes. So it either says `-TRYAGAIN` to some committed ids, or to no `TXN` at all. It is promised to refuse at once, with that word. It is also promised that `TXN` is safe with any settings of a library. Both can hold only where the caller sees every copy. For libraries, the right answer goes before the word.

**Cost.** A library's caller no longer learns from a refusal that a payment was not made. `UNTIL` and `-EXPIRED` tell that of all copies.

**Still open.** Whatever resends unseen and has no handshake equals a bare socket: a proxy, or redis-py set to RESP2 and to give no name. The known issue `replication/cut-off-node-says-tryagain.py` shows what it is told.

**Tests.** `UnseenCopiesTest`, and with the real ioredis, `DefaultSettingsTest.norDoesAPipelineOfIoredis`.
