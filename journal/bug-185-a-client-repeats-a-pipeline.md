# B185. go-redis sends a whole pipeline again after one `-TRYAGAIN`

**State: open. A fix is known, but it changes the form of a reply that the interface fixes.**

**How it showed.** An application sent pipelines of two `INCR`s through go-redis 9.7.3 with its default settings, on a connection that never broke. While the first key's shard was out of reach, 432 pipelines added 542 to the second key.
An independent test of the clients' side found it. Every reply of the node was true.

**Cause.** go-redis judges a pipeline by its first reply, and sends all of it again, up to three times, if that begins with `TRYAGAIN` and a space. A single Redis server never says that. Here the commands behind a refused one run.

**What was tried.** With the bare reply `-TRYAGAIN`, the same application's counter was exact under both faults: 1,456 and 1,239 pipelines. That change was left out. Clients are promised the form `-TRYAGAIN …`, and may cut the word at its space,
as `AnyClient` does, so it would trade one broken client for others. It is one line in `Problems`.
Refusing the commands behind a refused one is no fix, since a node cannot see where a pipeline ends.

**Test.** `known-issues/run B185` runs [pipeline-is-sent-again.py](../known-issues/scripts/pipeline-is-sent-again.py), which follows go-redis's rule and is expected to fail.
