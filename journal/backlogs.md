# What the first cluster did with a backlog

**Problem.** The first cluster passed every audit, and yet a short hiccup could leave it unable to serve a rate that it had just been
serving. No check could have said so: every answer was right, and progress holds once the load stops. The nodes' counts of marks
(`PIECEWISE NODE`) showed it: 417,000 refusals for 73,000 commits. All runs here shared the machine with model checks, at a load
average of 30 to 100 on 32 cores, and each was made once.

Two loops were found and cut.

1. Pipelined reads became one wide snapshot that blocked the hot keys' adds: see [load-generator.md](load-generator.md).
2. Once the wait for a hot key passed 50 ms, the attempt's other shards took it for stalled and had it refused. It logged its
   refusals, retried, and was refused again. Now only a wound or a withdrawal refuses an attempt that is alive and queued.

| 3 nodes, 64 shards, 3,000 transfers/s for 20 s, all nodes paused for 1 s | p50 | Unanswered | Waiters refused | Retries |
|---|---|---|---|---|
| A patrol refuses waiters | 1,662 ms | 448 | 150,684 | 127,104 |
| It spares them | 32 ms | 0 | 7,969 | 6,288 |

**What is left.** Real overload still feeds itself. With 256 shards in 12 processes that got about 8 cores between them, 8,000
transfers a second did not hold, and the work multiplied: clients resend every 100 ms, each resend is a new transaction to its
coordinator, and coordinators resend to shards that are slow, not deaf (834,000 times for 503,000 requests). Nothing is refused until
queues hold thousands, which is seconds of work. Cold JVMs on a busy machine reach that state at a few hundred a second: the demo, when
it offered 500 a second after 3 s of warm-up, showed longest waits of 0.4 to 9 s over eight runs, and at 200 after 6 s, 88 to 171 ms
over four (on a somewhat less busy machine). The cure to try first is to refuse by time in the queue, and not by its length: see [overload.md](overload.md).

**Faults at random.** Three runs of about three minutes, with 54 steps in all (kills, pauses, erased and copied folders, two nodes,
all nodes, and some of those during a catch-up), ended healthy and passed their audits.
