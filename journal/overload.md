# Overload: a gate in each coordinator

This is the first gate, as of 2d27481. Its windows and its rule for refusing have been [replaced](draining.md); seats, patience and turns remain.

**Problem.** Nothing was refused until queues held seconds of work, and by then clients and coordinators were resending all of it
([backlogs.md](backlogs.md)). We want the excess refused before any shard works on it, yet nothing refused in a burst or an election,
no shard shutting out the others, and loaders slowed instead of refused.

## The design

- A **window** bounds the work in flight, in *seats*: one for a small request, more for a wide or heavy one. It stands open, and costs
  almost nothing, until the lower quartile of votes has been late for 300 ms. Late is twice the best delay seen, plus 20 ms.
- What does not fit waits, clients taking turns. Once the queue has stood for 300 ms, *hasty* requests wait 20 ms at most. Holding
  them that long also paces clients that resend at once. *Patient* ones wait up to 4 s, and the two kinds share the seats evenly.
- Ordinary commands are patient, since a connection runs one at a time. For `TXN`, `Temper` guesses from how the client sends.
- A shard whose median is far above the rest gets a window of its own. Work that waits for a shard without a leader gives its seats back.
- Nothing is resent to a shard whose answers take that long anyway, or that has not answered a probe.

Safety is the old rule: no shard has heard of a request at the gate. `coordinator.refines.gate` and the two `crowded` checks run it
with tiny windows. *When* it refuses is tested in virtual time, by `OverloadTest`. The checks caught two planted bugs: a refused
request that stays queued, and one that is dropped without an answer.

## What was tried

Single runs of `bench --overload` on three nodes and four cores of a very busy machine, where capacity wandered by a factor of two or more.

| The window | What happened |
|---|---|
| Delays counted in ticks; an eighth off for each late period (d420c7c) | Refusals took 146 to 397 ms. One cold run served almost nothing: noise was taken for a slow disk, the best delay crept up to 61 ticks, and the window stayed open |
| By the clock, and cut deeper while late (30fe9ca) | Kept 73%, refusals 53 ms. But each hiccup cut it to a few dozen seats, and it refused at half the peak |
| Never below the best recent rate times the target (87d9085) | Served almost nothing on a starved machine: the best delay crept up again, and ticks that ran late inflated the rate |
| The same by the clock, raising the best delay only after 20 cuts that cost throughput (57a6c1e) | Kept 57% of 2,977/s over 10 s, and recovered in 4 s. Nearly all the loss was in the first four seconds, spent on what had got in before the window closed |
| And even while open, at most 300 ms of its best recent rate, or 512 seats. Kept | **Kept 84% of 3,045/s, refusals took 81 ms (p99 900 ms), and it recovered within 1 s**; 721 MiB at most for a node |

## Wrong guesses

- That a quick refusal is a quick reply. Replies keep their order, so one request that waits holds up every refusal behind it, the
  client hears silence, and resends. So while the main queue stands, the shards' queues are cut short too.
- That patience could be judged afresh all the time. A swamped client's replies come in clumps, so it looks just like a loader, and
  would never be refused again. Haste is now for good.
- That a window was enough. In virtual time a hot shard fell to nothing with its window at four seats, all from resends.
- Joining copies of an id at one coordinator was not built: clients resend to *another* node.

## Measured on a quiet machine

One run of each at 04fc56a, on 32 cores. A time limit cut the runs short, and **the reports of the surges themselves were lost**. What
is left is from the climb to the peak, in steps of 4 s, on three nodes with four cores. Committed each second, in two runs each:

| Offered | With the gate | With its windows fixed open |
|---|---|---|
| 15,259 | 12,761 and 12,800 | 12,450 and 14,790 |
| 19,073 | 13,286 and 9,550 | 10,160 and 14,455 |
| 23,842 | 5,449 and 7,006 | 2,753 and 845 |

So in the first seconds at 1.8 times capacity the gate kept 41% and 55% of the peak, against 22% and 6%. That is short of the 70% aimed for.
Answers that take over a second are not counted. Afterwards the open window got its bound, and shards stopped being blamed for a slowness
that they all share, which had caused 38% of refusals in a busy run.

**The final design** (677aac6) had three runs: three nodes and 16 shards on four cores, 200,000 accounts, clients that accept a refusal, and a 20 s surge. A checker used eight
other cores for the first minute. Every audit passed, and no node took over 950 MiB.

| Peak found | Offered | Kept | Refusals took, p50 / p99 | Back to normal |
|---|---|---|---|---|
| 7,790 | 24,112 | 87% | 119 / 565 ms | within 1 s |
| 9,160 | 28,299 | 82% | 126 / 652 ms | within 1 s |
| 13,686 | 42,358 | **58%** | 98 / 504 ms | within 1 s |

The rate served was steady, at 6,800 to 7,900 a second. The peak was not, so the two passes may owe something to a peak that was found too low.

Other traffic, on 256 shards in 12 processes, at about 7,500 commits a second (40% of the peak) for 5 s. Every audit passed and nothing was
refused. The run of `stock` was cut off. Waits in ms, p50 / p99:

| `--traffic` | Transfers | Reads | Beside them |
|---|---|---|---|
| uniform | 7 / 25 | 5 / 17 | |
| one-key | 10 / 56 | 5 / 38 | |
| moving | 6 / 28 | 5 / 29 | |
| hot-reads | 8 / 25 | 6 / 21 | |
| bursts | 7 / 98 | 6 / 87 | |
| wide | 7 / 100 | 6 / 41 | `TXN` 13 / 135, `MGET` 18 / 148 |
| watch | 7 / 23 | 6 / 22 | A whole loop 23 / 269 |
| large | 7 / 23 | 6 / 24 | `SET` 14 / 44, `GET` 9 / 23 |

Nothing starves, but wide requests quadruple the transfers' p99. That was not looked into.

## Left open

- **Stubborn clients still win.** They resend 5 ms after each refusal, for 15 s. In one busy run at 8885154 on four cores they drew up to
  210,000 refusals a second, the cluster kept 54% of 2,879/s, and 15 s after the surge it had not recovered. Memory stayed at 572 MiB and
  the audit passed. The cure to try is to stop reading, for a while, from a connection that is being refused.
- A refusal takes as long as the slowest request before it on its connection.
- In the first two or three seconds of a surge, those who are served wait up to a second.
- Links that suddenly become several times slower cause refusals for about 5 s, until the window has learned them (in virtual time).
- A connection that has sent 16 `TXN`s one by one is hasty even when it later loads data.
- What a closed connection has already passed to the coordinator still runs.
