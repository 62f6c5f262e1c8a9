# A transaction that `recover` lists is uncertain

**Problem (K8).** After `recover`, `TXN.STATUS` said `COMMITTED` of a transfer whose other half was gone. If the id's own shard was the one that went back, a resend applied the surviving half a second time.
The manual only warned of both. `UncertainOutcomeTest` showed the second on real processes before the cure.

**The rule.** Each listed id gets the outcome `UNCERTAIN`, in place of any other and whatever the fingerprint. A dated one is forgotten as usual, and then expires.

## A wrong guess: that `recover` knows the id

Only the id's own shard stored it. So in just the case that pays twice, the list said "no known id".

| Option | Verdict |
|---|---|
| Refuse every new id in the lost slots | For ever, since an undated resend may come at any time. Rejected |
| Keep a hash of the id with each vote | Fewer bytes, but the mark then needs a second kind of row, and a second lookup by every `TXN`. Rejected |
| **Keep the id with each vote** | Chosen. The list now names the id too. Each other part of a transfer sends and logs about 30 more bytes. That cost was not measured |

Votes that d98a959a cast have no id, so such a transaction can still be listed without one.

## Before the shard serves

A client that is resending reaches a forced shard within milliseconds, so marking the ids afterwards is too late.

| Option | Verdict |
|---|---|
| The forced shard refuses all ids until `recover` releases it | An interrupted run would stop its `TXN`s, and the next run may no longer find the list. Rejected |
| The forced restart carries the rows into its snapshot | It would survive any crash. But the log would write rows of the participant, past its count and its locks. Not built |
| **Every surviving replica is given the ids first, and keeps them in memory** | Chosen. Whichever comes to lead refuses them until it has committed their marks, with or without `recover`. At its end, `recover` waits until a leader's table shows each |

What remains is one double fault: `recover` dies after forcing a shard, and every replica that was told restarts before the shard's first commits. Those ids are then on the printed list only.

An orphan that is aborted by a guess is marked by the shard that holds its id, before it frees the id. An id elsewhere is marked at the end of the run.

A transaction that `recover` cannot list is not marked: one that has left no vote or id, or is beyond the 200,000 that a list holds. Its `UNKNOWN` lines say so.

The mark errs towards doubt. A listed attempt may never have committed, and its id is spent all the same.
