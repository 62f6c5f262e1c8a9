# A stall must not feed itself

**Problem.** After any stall of over 100 ms, a cluster at a third of its capacity never caught up. Counters showed why. At 7,000 transfers a second, four nodes
also did, each second, 10,000 resent prepares, 1,700 wounds and 1,600 resolutions.

A client that hears nothing for 100 ms sends the same id to another node. The two copies then deadlock: one holds the id and waits for a hot account, and the other holds that account and
waits for the id. A wound breaks it, a round later, and meanwhile nobody can drain the account. So more requests pass 100 ms.

## Chosen

- **A second claim is refused at once**, so it holds its accounts for one round and never waits.
- **After a conflict, the coordinator looks the id up** before it tries again. That is a read: it waits for the twin while holding nothing, and logs nothing. While eight or more
  of its requests are slow, it looks first for every request.
- **Shards resolve after 200 ms, not 50**, or at once if the coordinator's node is suspected. The short timer was there for dead coordinators, but any backlog set every shard asking every other.

The same overloaded cluster then answered 15,000 to 22,000 requests a second, copies included, where it had answered 4,400 to 7,200 (one run each, on a busy machine). It still did not catch up
until the [gate](overload.md) refused the excess.

## Not built

Sending every id to one coordinator, at the leader of the id's slot, would join copies in memory for almost nothing. But a forwarded request can no longer be refused with `TRYAGAIN`, and one that
is delayed beyond the retention time could run twice unless it carried a stamp. It was [built later, and lost](gathering.md). A copy still costs a sixth of a transfer at best, by estimate, and a whole one at worst.

## Hot keys multiply the round

The simulation of [hot-keys.md](hot-keys.md) assumed a round of 4.7 ms. With slower rounds, and two other rules for reads (p99 in ms over all requests, and wounds for each 100 requests; one seed, 4 s):

| Round | Transfers/s | As built | No reads at all | Reads rank first | Reads let adds pass for 10 ms | Both |
|---|---|---|---|---|---|---|
| 8.5 ms | 16,000 | 34, 7 | 22, 5 | 26, 27 | 31, 5 | |
| 8.5 ms | 40,000 | 53, 22 | 23, 8 | 38, 42 | 49, 12 | 31, 28 |
| 19 ms | 16,000 | 166, 24 | 61, 12 | 82, 40 | 118, 22 | |

The p99 is four to nine rounds, so the round has to stay under about 8 ms. I expected patient reads to help most; alone they hardly do. The two rules together look best here, where a wound is free.
On a cluster it is up to six messages, and that was not measured, so the rules are unchanged. These variants were tried on a throw-away copy, and no commit has them.

Versions would spare the adds their wait, but are not enough for strict serializability. If a read includes a pending add and leaves out a later one that has been acknowledged, a third transaction can
begin after the later one and precede the earlier, on another key. Something has to hold the later add back, be it only its answer.
