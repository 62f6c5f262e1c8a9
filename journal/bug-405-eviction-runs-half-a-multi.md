# B405: an eviction made Lettuce run half a MULTI

**Found by** an independent test, with no fault. 120 connections of Lettuce 7.9 each sent one `MULTI` of a debit, 7 MB of `SET`s and a credit. The node evicted 105, and 84 credits ran without their debits.

**Cause.** An eviction ended the client's input wherever it was. Lettuce reconnects and sends what has no reply, which then runs as single commands. A `WATCH` was lost in the same way. A client that had not yet written was closed at once.

**Fix.** A client that is evicted inside `MULTI` or `WATCH` keeps its socket until the transaction ends. That holds for each reason to evict. Only a redis-py that has written is [told of the cut](bug-484-evicted-pipeline-runs-twice.md) instead.

- The request reader drops what it holds but keeps its place. From then on it keeps only the names of commands.
- The requests that were taken get their replies. Then the connection, with its queue and its watches, is freed, even if the client stands still.
- `EvictedTransaction` answers the rest and runs nothing. `EXEC` gets `-REFUSED`. The input ends after that, or after `DISCARD` or `UNWATCH`.

**Not chosen.** To go on through the connection would free nothing while the client stalls amid a request. `-EXECABORT` would tell the program that its transaction is at fault, whereas it may just send it again.

**A false lead.** With 400 connections, a few still saw `EXEC without MULTI`. The test's own JVM had run out of direct memory, on which Lettuce itself reconnects. With more of that memory, none did.

**Cost.** A client that is evicted under a `WATCH` that it never ends has every command refused. The error tells it to send `UNWATCH`.

**A client with no handshake** was at first still closed at once. But it takes no resend to run half a `MULTI`, only a reconnect. So every client that has sent `MULTI` or `WATCH` is now treated like a library that has written: its replies are owed, its large ones can be refused on a full node, and a stop waits longer for it while it is still reading.

**Another false lead.** `EvictedTransaction` does not pass its replies through `Refusal.inPlaceOf`, but it applies the same rule itself. A library's `TXN` gets `-INDOUBT`, as the last case of the first test shows.

**What remains.** A client is closed at once if it adds to [unread small replies on a full node](bug-380-readers-are-closed.md).

**Tests.** `NoResendTest.anEvictionWaitsForTheEndOfATransaction` and `soItDoesForAClientWithNoHandshake`, and `RequestReaderTest.itKeepsItsPlaceWhereverItBeginsToKeepOnlyNames`.
