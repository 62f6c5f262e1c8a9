# B185. go-redis sends a whole pipeline again after one `-TRYAGAIN`

**State: fixed for a go-redis that gives its name, as it does by default, and otherwise for the writes that the node has already read.**

**How it showed.** An application sent pipelines of two `INCR`s through go-redis 9.7.3 with its default settings, on a connection that never broke. While the first key's shard was out of reach, 432 pipelines added 542 to the second key.
An independent test of the clients' side found it. Every reply of the node was true.

**Cause.** go-redis judges a pipeline by its first reply, and sends all of it again, up to three times, if that begins with `TRYAGAIN` and a space. A single Redis server never says that. Here the commands behind a refused one run.

A second independent test showed that it needs no fault: 200 clients on twenty hot keys are enough.

**Fix.** The reply is the bare `-TRYAGAIN`, without the space and the sentence, if a plain write is waiting behind it, or if the client has called itself `go-redis` by `CLIENT SETINFO`. The same application's counters are then exact.
An independent test broke the first version, which had only the first rule, with pipelines over 4 KB.

**Cost.** In those two cases the reply departs from the form `-TRYAGAIN …`. A client that insists on a space after the word would misread it.

**What remains.** A client with go-redis's rule that does not give that name still repeats a write which the node had not read when it refused. Only the bare word in every reply would close that, at the same cost to all clients.
Refusing the commands behind a refused one is no fix, since a node cannot see where a pipeline ends.

**Tests.** `FrontDoorTest` has one for each rule. For the remainder, `known-issues/run B185` runs [pipeline-is-sent-again.py](../testing/known-issues/scripts/pipeline-is-sent-again.py), which follows go-redis's rule and is expected to fail.
