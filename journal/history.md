# An account's history

A stream's key holds only a count, so entries share it as adds do. The shard stamps each entry when it applies the commit, and an entry's id holds its number.

**The problem.** A statement was a key for each line, named by the client's clock. A reader that went on from its last key missed 45 of 3,815 lines, since a line could appear below keys that were read.
Numbering the lines with `GET` and `IFEQ` cured that, at 22 commits a second against 1,532. The newest 20 of 300,000 lines took 6.4 s, and the balance at a past time 5.6 s.

Options without a figure were argued, and not built.

## When an entry gets its place

| Option | |
|---|---|
| At the vote | An abort leaves a gap, and the balance is not known until all earlier votes are decided |
| At the decision, in the order of the votes | It would list a payment after all that were answered before it. But a decided part would keep its keys behind an undecided one, so one slow shard stops a hot account, and wounds no longer break every cycle |
| **When the commit is applied** | Chosen. Escrow keeps every floor in any order of applying, so each balance is right. Two transactions that only add may be listed in either order |

A decision is written without haste, and a plain read shows it before it is durable, because any later leader would apply it again. For an entry that is wrong: the next leader may choose another order and another time.
So a page waits for the write that last changed its stream, and is read from the committed table. `entry-is-read-before-it-is-durable` plants the mistake.

## What the models know

An op sees one key, in the locks, the models and the backups' merge. `XADD` has two, so it is two ops: `IfNumber` holds the balance as an add of 0 would, and `AddEntry` raises the stream's count. The first is left out after an add to that key, which is the usual case.
The coordinator leaves it out of the number in `DECLINED`.

Counts commute, so the shard's model judges votes, types, lengths and fresh reads as before. To put the entries there too would have needed a set of commits that have no place yet, and a choice of order at each read.
A monitor states their contract instead. The seven patches in `bugs/streams` were each found within 120 runs by one of the new checks.

Reading the code showed what no check had: `DEL s` and `XADD s` in one part, where `s` held a string, got a yes and would have failed as it was applied. Random lists of ops now compare the stamps with a run of one op at a time.

## Finding an entry

The table reads only forwards. Rows by id would make one direction slow, and a reverse scan would have changed the disk, the table and both their models. So rows are in the order of their numbers, and an id is the time and that number.
The newest page needs no search, a client that pages names the number itself, and a time takes a binary search. Users get numbered lines for nothing.

The first version probed with scans of one row. A scan looks through all recent writes of its kind, and enough scans force the write buffer out, so the probes became reads by key. That was judged from the code, and the two were not timed.
Scans remain for gaps, which only a forced recovery leaves.

One stream of 3,000,000 entries, on three nodes that shared two cores with the client. One run, 1,000 reads each, in milliseconds:

| | Idle, median | p99 | Beside one payer on that account, median | p99 |
|---|---|---|---|---|
| `GET` of the balance | 0.46 | 1.8 | 2.7 | 9.2 |
| The newest 20 | 1.0 | 2.3 | 3.9 | 8.5 |
| The balance at a random time | 1.7 | 6.1 | 4.0 | 8.7 |

The payer stopped during the last row. `XTRIM` of 2,999,000 entries took 9 ms, as one deleted range. Up to 256 are deleted singly, or a job that trims every account would leave a range for each.

## Small decisions

| | |
|---|---|
| A stream is marked by a length of -1 | A field for the type would cost every stored key a byte |
| Entries lie among the bodies of large values | A split has no further range to copy |
| An entry's row names the version that created its stream | After a flush, numbers begin again. A row that is written after its range was deleted could be reordered, in a write's batch and in a split's backlog |
| `XRANGE` in `MULTI` counts first, and fetches afterwards | Entries never change, so the count fixes them. A vote lists none |

## Backups

A backup adds the remaining parts of its transactions from beyond its cut. Such a part may have been applied after commits that the backup lacks, so its logged number leaves a gap and its logged balance counts their money.
The merge therefore numbers all logged entries down from the merged head, and takes a late entry's balance from the merged writes of that key. The checks find both planted mistakes in run 115.
The price is that such an entry can have another id in a restored cluster. To extend the cut instead would never end on a busy account.

## Two wrong answers that a second reader found

**A count that was not durable (B781).** A `MULTI` counts a stream beside its other reads, and fetches the entries afterwards. A read need not wait for the decisions that it shows, since any later leader finds them again.
But it may apply them in another order. After a failover, `EXEC` gave a balance of 70 beside a last line of 5, from a later transaction. A count now waits for the write that has its entries.
No check read a count beside a balance. `participant.streams.counts` does, and did not meet that failover in 1,185 runs, so `CountedEntriesTest` plays a schedule.

**A stream that began again (B782).** `XTRIM` finds an entry and then deletes by its number. After a `FLUSHALL` in between, it deleted the new stream's entries, and a long read went on among them. Both now name the stream's `created`.

## The rate

**The wrong guess.** Once the locks shared a stream, the rate seemed settled. The first measurement gave 930 to 1,370 transfers a second with entries, against 4,956 to 7,015 without.
The coordinator then admitted by [credit](credit.md), which has since been taken out. It let only two requests at a time want a key to themselves, and took every write but an add for such a one (B780). No check looks at speed, and the audit under load passed.

After that fix: three nodes and the client on four cores that other work shared, 16 shards, 100,000 accounts at Zipf 0.99, 200 to 250 transfers in flight. Both entries come on top of the ledger's own journal key. The runs alternate, 12 s each, and the first two pairs, which warmed up, are left out.

| Without entries, a second | With | µs of CPU a commit, without | With |
|---|---|---|---|
| 7,128 | 5,695 | 225 | 288 |
| 5,792 | 5,766 | 288 | 312 |
| 7,985 | 6,697 | 194 | 247 |
| 8,039 | 5,679 | 179 | 292 |

That is 71% to 100% of the rate, and 82% in sum. The profile is flat: stamping takes 2.6% of the samples, and the rest is two more keys and two more rows. `bench --traffic history` runs the same load.

## What comes next

Holds that end by themselves are begun in the kept commit "Keys and holds that end by themselves: the models and the shard's side (unfinished)". Its `journal/expiry.md` says what is left.
