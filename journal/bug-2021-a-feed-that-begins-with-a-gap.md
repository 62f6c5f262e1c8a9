# B2021: a feed without a cursor began with a gap

**Found by** an independent test. One connection paid in turn on two shards. One shard logged over 16 MiB and turned its feed off. `feed` then printed the other's 200 payments, none of the 200 between them, and no warning.

**Cause.** The reader passed in silence only each log's first batch and what that depends on. That is a closed cut, but no point in time, and the logs reach back unequally: after a lapse, a full disk, or just because a quiet shard keeps its segments for longer.

**Fix.** `FeedStart` notes the time of the last batch that could not be told, and `feed` prints it: the output has all that was sent later. The transactions before the first one of that time are left out.

Two shards that share no transaction have nothing but clocks to compare their pasts by. So that a wrong clock hides nothing:

- What is left out is a prefix of the feed's serial order. The output is still a closed cut and all that follows it, whatever clocks do. A feed from a cursor leaves nothing out.
- Nothing is left out if a log begins in the future, or that the clocks' known difference could explain.
- `feed` says how many it left out, and gives the cursor before them.
- Each answer carries its leader's clock. If two differ by over 250 ms beyond the round trips, nothing is left out, and `feed` says that it cannot tell from when it is complete.

**Mistakes in the first fixes,** which independent tests found:

| | What happened | Cause | Now |
|---|---|---|---|
| B2145 | A busy cluster's first feed still began with gaps | Whatever a shard committed after its own first answer was let through, though others did not log yet | That rule is gone. It was to guard against a clock that had been ahead, which now shows as a log that begins in the future |
| B2146 | With one clock 200 ms behind, 17 to 27 payments that every shard had kept were left out | Clocks within 250 ms were compared with no margin | The measured difference is the margin, for what is left out |
| B2182 | With one clock 60 ms behind, a payment that was sent after the printed time was left out | The measured difference is a lower bound, and slow first answers hid it | The printed time has the whole 250 ms as its margin. The gap before that time remains |

Since [B2263](bug-2263-a-former-leaders-clock.md), the printed time rests on no node's clock, has no margin, and is always given. Clocks only choose what is left out.

**What is left.** While the clocks differ, the lines from before the printed time may have gaps. A clock that was behind, and has been put right or has lost the lead, cannot be seen. Its shard's oldest lines may then be among those that are counted and left out.

| Not chosen | Why |
|---|---|
| Pass every batch before that time, with no more said | A clock that is behind would make a silent gap, and one that is ahead would stop the feed |
| Only print the time | The first lines would still have gaps, with no fault at all |
| Begin at the present | It needs no clock, but a feed without a cursor would show nothing that is kept |
| Readers leave marks in all logs, and the next begins at the oldest common one | It needs no clock either. But a feed that is seldom read would have no mark that is old enough, and the marks of several readers would have to be thinned alike on all shards |

**Cost.** A field in `FeedChanges`, and one or two lines on standard error.

**Test.** `FeedStartTest`.

## Why the rest stays

A start has a gap if it prints x and leaves out y, though y was sent after x was answered. No reader can rule that out.

Take two shards that share no transaction, each with a client that pays without a pause. Any start leaves out some last y on the second shard, and prints some first x on the first. The logs show only each leader's own time for them.
Now shift all that the second shard did by a few commits' time, and its clock as far the other way. The logs are the same, and a clock that has since been put right shows nothing. In one of the two directions, the start now has a gap.
To print more only moves the question to an earlier pair, until a log ends.

So a fix must make the shards agree on an instant while they write, and each way costs every user of the cluster:

| Way | Cost |
|---|---|
| A barrier: all shards hold their replies until each has logged a mark | Every payment stalls for the slowest shard, when the feed is turned on and for each segment. A reader that dies then would delay commits, which the feed promises never to do |
| Each commit waits out the clocks' possible difference, as in Spanner | 250 ms on every payment |
| A hybrid logical clock in every vote and request | It sees the order of one node's clients, but not of a client that pays through two nodes |

What needs no clock holds: the output is a serial order that goes on from a state that could have been, and a backup's cursor has no such edge.
