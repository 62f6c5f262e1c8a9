# B165. A plain pipeline locked keys of healthy shards while another was down

**How it showed.** One shard lost its majority. A client pipelined, with no transaction, nine `INCR`s on a healthy shard and one `GET` on the other. All ten got `-INDOUBT`, and the nine keys
answered `-TRYAGAIN` through other nodes until the shard was back. And with no fault, an `INCR` and 14 `MGET`s of 7 MiB all got `-INDOUBT`, though each succeeds alone.
An independent test of the clients' side found both.

**Cause.** A connection merged eight or more waiting commands into one transaction across shards. Such a transaction keeps its locks until every shard has voted, and the coordinator gives it up if the votes
carry too much. Once it is in doubt it cannot be taken apart. Shorter pipelines had the same flaw with commands of several keys, of which only the first key was looked at.

**Fix.** Commands share a `Batch` only if all their keys are in one slot, which no split can part. A command across slots runs alone. `Breadth`, its timer and its three settings are gone.
A batch now has one vote, which the coordinator never gives up for its size. If it reads over 8 MiB, the shard declines it, and it is cut as after any other failure.

| Other option | Why not |
|---|---|
| Keep reads out of a batch across slots | A write for the absent shard would lock the other keys just the same |
| Merge within a shard | A connection has no map, and a split may part the keys while the batch is under way. Keys that follow each other seldom share a shard anyway |
| Send the writes of different slots at the same time | They would take effect in any order |

**Tests.** `FrontDoorTest.aLongPipelineDoesNotTieItsWritesToAnotherSlot` and `aCommandAcrossSlotsSharesItsCommitWithNoOther` fail without the fix.
`BeyondRedisTest.aPipelineInOneSlotMayReadMoreThanOneTransactionMay` guards the large reads within one slot. Both of the first cases were run again on real processes: the nine `INCR`s succeeded and no key was locked, and
all 15 commands succeeded in three runs of three.

**Cost.** Pipelined plain writes of many slots are no faster than a loop. These are commands a second, in single short runs, with 3 nodes, 16 shards and the clients on four cores of a shared machine. Trust only large ratios.

| | Before | After |
|---|---|---|
| `SET`, 8 clients, no pipeline | 4,400 | 4,100 |
| `SET`, 8 clients, 16 deep, one key | 73,000 | 73,000 |
| `SET`, 8 clients, 16 deep, a million keys | 20,000 | 4,300 |
| `SET`, 8 clients, 128 deep, a million keys | 54,000 | 4,800 |
| `SET`, one client, one pipeline of 20,000 keys | 47,000 | 800 |
| `GET`, 8 clients, 128 deep, a million keys | 55,000 | 50,000 |

So a bulk load by `redis-cli --pipe` takes about 60 times as long. The same 20,000 keys took 0.8 s as `MSET`s of a hundred. `TXN`s were never merged.

**What remains.** The commands of one slot still share an `-INDOUBT`, as they share a shard. And a plain write for an absent shard holds back the commands behind it on its own connection until it is answered, as their order demands.

**Review.** An independent test checked 326,902 replies to pipelines of mixed slots against a model, under faults and splits, and tried three shapes of pipeline with a shard down. It found no fault.
