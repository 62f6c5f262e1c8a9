# B261: a write whose reply is lost runs twice, and an `EXEC` loses its `WATCH`

**Found by** an independent test: with its node killed, 23,729 calls of `INCR` by default ioredis left 23,743. **It is open, since no server of this protocol can cure it.** Redis does the same.

**Proof.** Take two runs in which a connection breaks after `INCR k` has committed.

1. The reply is lost. The client connects again, and sends `INCR k` again.
2. The reply arrives just before the break, and its acknowledgement is lost. The client connects again, and its program makes a second `INCR k`.

The cluster gets the same bytes at the same times in both, so it acts alike. To run the command is wrong in the first, and to repeat the former reply loses a write in the second. What remains is to refuse it in both. But nothing ties a new connection to an old one: addresses change behind proxies, a client may come to any node, and an idle one may come at any time. So the cluster would have to refuse the first plain writes of every new connection, and would be no Redis server.

The same holds for the rest of a `MULTI`, which equals single commands and is answered before its `EXEC` is sent. It holds for an `EXEC` that has lost its `WATCH`, which equals a transaction that never had one.

**The ways to be safe** are `TXN`, whose id is the missing tie, and [the settings](../docs/clients.md) that `SafeSettingsTest` tries.
