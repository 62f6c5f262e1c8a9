# B185. go-redis sends a whole pipeline again after one `-TRYAGAIN`

**State: fixed.** The first fix, below, left a remainder. [The second](#the-second-fix) replaced it.

**How it showed.** An application sent pipelines of two `INCR`s through go-redis 9.7.3 with its default settings, on a connection that never broke. While the first key's shard was out of reach, 432 pipelines added 542 to the second key.
An independent test of the clients' side found it. Every reply of the node was true.

**Cause.** go-redis judges a pipeline by its first reply, and sends all of it again, up to three times, if that begins with `TRYAGAIN` and a space. A single Redis server never says that. Here the commands behind a refused one run.

A second independent test showed that it needs no fault: 200 clients on twenty hot keys are enough.

**Fix.** The reply is the bare `-TRYAGAIN`, without the space and the sentence, if a plain write is waiting behind it, or if the client has called itself `go-redis` by `CLIENT SETINFO`. The same application's counters are then exact.
An independent test broke the first version, which had only the first rule, with pipelines over 4 KB.

**Cost.** In those two cases the reply departs from the form `-TRYAGAIN …`. A client that insists on a space after the word would misread it.

**What remains.** A client with go-redis's rule that does not give that name still repeats a write which the node had not read when it refused. Only the bare word in every reply would close that, at the same cost to all clients.
Refusing the commands behind a refused one is no fix, since a node cannot see where a pipeline ends.

**Tests.** `FrontDoorTest` has one for each rule. A script that followed go-redis's rule showed the remainder.

## The second fix

The first fix took it for granted that a refusal is spelled `TRYAGAIN`. An independent review tried four words on Redisson 4.8.0. It resends on `TRYAGAIN`, with or without the space, after the later commands of the batch, and on neither `REFUSED` nor `INDOUBT`.
So the bare word for all would have cured go-redis alone. Now plain commands get `-REFUSED …`, and only `TXN` and `TXN.STATUS`, which are safe to resend in any order, get the bare `-TRYAGAIN`.
The rules on the client's name and on the writes behind a refusal are gone. The cost is that every program which looks for the old word must change.

The script passes. `RespServerTest` and `DefaultSettingsTest` took its place, and the connection's model demands the right word. go-redis itself was not run: its `shouldRetry` was read.
