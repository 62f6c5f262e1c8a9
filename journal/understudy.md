# The third replica can wait

**Problem.** An average shard logs a few hundred entries a second, so hardly any share a message. Each cost four messages and three writes of two rows, and replication was more than half of
all messages between nodes.

| Option | |
|---|---|
| Hold all entries for a few milliseconds | Adds that to every round, and hot keys multiply the round |
| Only one message in flight to each follower | An answer takes 2 ms, in which less than one entry arrives |
| **Send at once only to the follower that the quorum needs** | Built: `Understudy`. The other gets its entries every 10 ms, and no questions about reads |

Nobody picks the quicker follower. An understudy whose answer completes a quorum has overtaken the other, and they swap. So a follower's pause costs 10 ms at most, where it cost nothing.
To the protocol, holding a message is a slow link; the deep checks and one exhaustive one run with it on.

Counted in [virtual time](failover.md), for each transfer at 40,000 a second:

| | Both at once | With an understudy |
|---|---|---|
| Appends and their answers | 11.7 | 7.0 |
| All messages between nodes | 21.5 | 16.0 |
| Handler steps | 62 | 55 |
| Writes to the log | 8.5 | 6.2 |
| p99 of each tenth of a second | 11 to 29 ms | 8 to 20 ms |

Both columns already lack the row for the last index, which recovery now finds by search, and the follower's timer for each append, since heartbeats set it anyway. The old design is the parent of 190b627.

Three mistakes were planted, and each was found within 20 s on three busy threads: a search for the log's end that stops one short, a last read that nobody is asked to confirm, and a
follower in catch-up that is never sent a next burst.

**On real processes I could not show a gain.** Side by side on saturated cores, old and new used 784 and 783 µs for a commit, and then 811 and 875 under a profiler; the new one's waits were worse in the first pair
and a little better in the second. Both were seconds behind, and a backlog batches everything anyway. On a quiet machine, at 24,000 transfers a second in steps of 8 s, it made no difference to the CPU that
showed through the noise: 827 to 902 µs without, 860 to 893 with. The p99 was 53, 326, 141 and 217 ms without, and 72 and 62 with. So it stays for the counts and for that hint, not for a measured saving.
