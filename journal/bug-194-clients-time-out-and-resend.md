# B194. Some clients time out and send a write again, which then runs twice

**State: fixed for a node that runs,** by [answering within 2 s](request-deadlines.md). What follows is the earlier, wrong verdict. An independent test of the clients' side found it.

**How it shows.** One link was cut for 3.3 s. With their default settings, go-redis ran an `INCR` twice, and Redisson a batch or an `EXEC`. Every reply of the node was true.

**Cause.** Those clients send a command again after 3 s without a reply, and a node waits for up to 5 s before it says `-INDOUBT`.

A second independent test found that Redisson also resends a refused command of a plain batch after the later ones have run, so that the older of two `SET`s wins. The same setting prevents that.

**Why it has no fix.** A plain write has no id, so its copy cannot be told from a new one. An earlier `-INDOUBT` would help only a single command on a node that is not itself paused, and would leave more writes in doubt. A paused Redis has the same effect.

**Test.** `DefaultSettingsTest`, with real Redisson.
