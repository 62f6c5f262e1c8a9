# B251: an orderly stop tore a `MULTI`

**Found by** an independent test. Lettuce moved money with `MULTI` while its node got `SIGTERM`, and one pair of accounts then added up to 1.

**Cause.** A stopping node hung up between any two requests. Lettuce reconnected, and sent the rest of its transaction, which ran as single commands.

**Fix.** The socket knows whether its client is inside `MULTI` or `WATCH`, and serves on until it is not. A client that sends a whole pipeline again has the same trouble with a close in the middle of one. The wire does not mark a pipeline's end, so `OrderlyClose` looks for the best sign of one that there is time for; [wire.md](../docs/wire.md#when-a-node-stops) has the steps.

**Not chosen.** An error for a new `MULTI` would let the commands behind it run one by one, so it gets no reply.

**Cost.** A stop takes 0.1 s longer with idle clients, 0.5 to 1 s with busy ones, and 5 s if one keeps a transaction open. That one is then cut, as a crash would cut it, and the log says so. See [B253](bug-253-safe-settings.md).

**Test.** `OrderlyCloseTest`.
