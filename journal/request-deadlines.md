# Answering before a stock client resends (B194, B198, K5)

**The problem.** Redisson and go-redis resend a command after 3 s of silence, and redis-py after 5 s. A node took up to 5 s to say `-INDOUBT`, and longer in a queue that moved. So a plain write could run twice (B194).
And a node that woke from a pause ran what was in its sockets, over newer writes that the same client had made elsewhere (K5). We had called this impossible to fix, since a copy looks like a new write.
That is true only once the copy is sent. A node that runs can answer first.

## The design

Each `Store.Request` has a deadline in elapsed time. The coordinator begins no attempt after it, withdraws an open one, and says `InDoubt` 450 ms later.
The connection sets it (`CallDeadlines`), and the coordinator brings it forward to 1.5 s after the request became its client's oldest (`DeadlineTracker`).
It replaced two narrower rules: the age that only a `TXN` had, and the 4 s that a wide read could wait for a turn.

| Question | Options | Chosen, and why |
|---|---|---|
| What measures the time? | Ticks, as before; the clock | Both, whichever ends first. Ticks come late on a busy thread and do not count a pause. They remain because they let exhaustive checks reach every timeout without a clock |
| From when? | The request's arrival; its becoming the connection's next | Its becoming next. From arrival, a healthy pipeline of 512 `EXEC`s on disks of 5 ms would be refused, and so would the loaders of `OverloadTest` |
| What about the rest of a pipeline in a fault? | Nothing; refuse all behind the failure; a limit from arrival, once a command has failed | The limit, of 2.25 s. With nothing, a second dead shard takes the pipeline past 3 s. To refuse all would fail healthy commands that a few more milliseconds serve |
| Who refuses a late call? | The connection; the coordinator | The coordinator, by a deadline that has passed. The connection then still refuses nothing of its own accord, and a pause between the two is covered |
| How is a pause found? | Polling each idle socket often enough; a timer on each event loop | The timer (`PauseDetector`), which is also checked before any input is acted on. `InputAge` used to look at each socket every 56 s. Now it looks only after a pause |
| Do shorter pauses count? | | No. Input can be dated only to before a pause, so a collection of 0.6 s would make a bulk load lose its whole receive buffer |
| Which `BUSY` votes are retried (B198)? | All; those that came after over 100 ms | The late ones, which stood in a key's queue. A prompt one means overload, and each retry would log another vote |
| Do large requests get more time? | | No. On four cores with three cold nodes, 8 MiB took 0.09 to 0.22 s, and a `TXN` of 1,000 keys and 8 MB took 0.20 to 0.29 s |

## What went wrong on the way

- **Admission accepted any delay.** With a shard that served 30 requests a second, ten clients with long pipelines had a third of their later requests time out. Samples were capped at 1 s while the target grew past that, so every answer looked prompt and the limit kept rising.
  We first blamed the test's rate. The accepted delay is now at most 750 ms.
- **The first version started a request's clock too soon,** when it was admitted or came first in a queue. `HostileClientsTest`'s loader then had refusals in five runs of five on a busy machine, though no reply took over 1 s after the one before.
  In one run a single doubtful `TXN` had 6,817 more refused, by the limit from arrival. The clock now starts with the client's oldest request, and that limit spares connections without plain writes.
- **`LostCoordinatorTest` got an `-INDOUBT` with no fault.** Four cold nodes under load on three cores took 1.2 to 2.1 s for their first 20 transactions. That is the price of the shorter limit: a cluster that is this slow now reports doubt where it used to make the client wait.

## What remains

- A write that happened, and whose reply is lost or held up, is still resent by most clients. [clients.md](../docs/clients.md) has the settings.
- A pause of under 2 s, and any time for which a congested node does not read, add to the 2 s.
- A pause that falls between the coordinator's look at the clock and the write to its peer's socket lets that one attempt leave late. Its withdrawal follows at the next tick.
- A request for a key that an attempt in doubt holds is now refused after 1.5 s, and not after 0.5 s.
