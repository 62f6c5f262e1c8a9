# Monitoring

**The problem.** With two of three nodes killed, the survivor logged nothing. A node that was cut off answered `PONG`, so HAProxy kept sending it a third of the clients. redis_exporter saw no keys and no commands.
The constraints: machines read no clock and do no I/O, a commit may cost 3% more at most, and a node's start must stay quick on one core.

Options marked *not built* were rejected by reading the code, and have no numbers.

## Logs

| Option | Outcome |
|---|---|
| Machines emit log events | Not built. Exact times, but a hook in every protocol, and one line for each of up to 16,384 shards |
| **A thread compares the node's report twice a second** | Chosen. No hook, and shards share a line. Times are up to 0.5 s late |

Wrong guess: the first non-blocking output queued only the lines of event loops, and let other threads write directly, so that last words needed no flush. But the logger prints under one lock,
so a thread that is blocked on a full pipe would hold up the loops. Now every line is queued, and the supervisor closes the stream before it halts.

## Readiness

| Option | Outcome |
|---|---|
| Ready while a majority of nodes is heard | Not built. In a large cluster an idle node hears only a few, and hearing all says nothing while they wait for `resume` |
| Ready while a local replica knows a leader | Not built. Wrong for a node without shards, and for one whose own shards are down while hundreds serve |
| A periodic read through the coordinator | Not built. It is refused under overload, counts as `coordinated`, and learns of a recovery only at its next try |
| **Ask replicas who leads, unless clients' requests are being answered** | Chosen. It sends nothing under load. A replica announces its next leader to whoever has asked, so refusals end with the election |

Refusing data commands in the parser would have changed the replies inside `MULTI`. The connection already refuses all that came before a pause, and that path is checked, so an outage uses it.

## Where a request's time went

A clock reading in the coordinator's state would multiply the checker's states. So the coordinator only names what a request waits for, by `Context.observe`, which does nothing in a check, and the node reads the clock.
The account is a last word of the command, and not a seventh field, since clients parse Redis's six.

`CLIENT LIST` can be 2 MB, and a client may pipeline 2,048 requests. So it, `SLOWLOG GET` and `INFO` are answered by the socket one at a time, and only while the client reads.

## Addresses and libraries

A local node's HTTP at `port + 1000 + K` would collide with a cluster 1,000 ports up. At its peer's host, a filter that cuts the node off would hide `/ready` too. So it takes the client's port on `127.0.0.80`.

The server is the JDK's, which needs no jar and answers while the event loops are stuck. Prometheus's library writes the scrape, and is loaded only for the first. The counters are `LongAdder`s, which `INFO` reads too.

## What it costs

`bench --rate 10000 --warm-up 30s --time 20s` on 32 quiet cores, alternating, with nobody scraping. Microseconds of CPU for a commit:

| Before | After |
|---|---|
| 1,899, 1,910, 1,855 | 1,953, 1,759 (with 4.3 cores stolen), 1,906 |

Without the disturbed run that is 2.2% more, which is about the spread between runs. In a profile of one node of three, with 64 shards at 1,000 a second, counting and timing requests had 1.4% of the Java samples, and the periodic look 1.6%.
The look's own thread used 0.6% of the process's CPU. Its cost does not grow with the load, but that of counting does, so its share will rise as commits get cheaper.
