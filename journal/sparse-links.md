# Links in a large cluster

**From 32 nodes on, links stay open, suspicion comes later, acknowledgements wait for an answer, and broadcasts are paced.** Smaller clusters run as before. [The manual](../docs/sizing.md#links-in-a-large-cluster) has the waits.

## The problem

[On 768 machines](where-the-time-goes.md) a machine mostly carried packets. The nodes logged 14,000 losses of peers and 400 needless elections in 15 minutes, and the directory's leader was 74% busy with no load.
The links' timers had been chosen for a few nodes on one machine. That run did not record which of them fired, so these causes come from reading the code:

| Timer | Among hundreds of machines |
|---|---|
| A ping may go unanswered for 50 ms, after 30 calm seconds | One of 256 leaders is always stalled for that long |
| A dial is given up after 350 ms | That network delays the first packet to a peer for longer. The peer was then lost, and its waiting frames dropped |
| A link closes after 10 idle seconds | So every rare message, such as a question to a follower, paid for a handshake and met that delay |
| A frame with no answer earns a ping after 1.2 s | A `Decide` has no answer |

## What each change gains by itself

Packets for one `Prepare`, vote and `Decide` between two real `Network`s, counted by the kernel on loopback:

| Time between exchanges | Before | Now | By which change |
|---|---|---|---|
| 0.3 s | 5 | 4 | `TCP_QUICKACK` is cleared after each silence, so the vote carries the first acknowledgement |
| 2 s | 9 | 4 | A lone last frame earns no ping for 15 s |
| 40 s | 22, and three more round trips | 10, of which 6 are two pings | The link stays open |

- A node's load report now waits for its heartbeat. That leaves the directory's leader two packets with data for each node and second, where it had three. This was not measured alone.
- When two dials crossed, each end sent on its own connection for good, so no acknowledgement could ride on an answer. Both now keep the lower id's. How often that happened is unknown.
- The pacer's gain was not measured alone. The study had 768 messages at once stall a node for 110 ms.

The simulator, with 768 nodes, 128 connections, `--cores shared` and 40,000 transfers a second at Zipf 0.99. One seed each, and waits as p50 / p99 in ms. It has no handshakes and no pings to unwatched peers, so it shows only part of the gain.

| | Waits | Acknowledgements for a commit | The busiest core |
|---|---|---|---|
| Before | 23 / 53 | 7.6 | 88% |
| [More delegates](delegates.md#sixteen-delegates) | 19 / 44 | 8.3 | |
| Those and the links | 19 / 45 | 5.0 | 74% |
| The same, with a tenth of the nodes starved | 36 / 99 | 5.1 | 74% |

## Options for the failure detector

| Option | Verdict |
|---|---|
| Waits that grow with the number of nodes | Chosen. False suspicions grow with the number of leaders, while a dead leader's share of the keys shrinks. The price is 0.5 s more after a silent death at 128 nodes |
| Remember a late answer for ten minutes, not 30 s | Not built. One pause for garbage would slow the next real failover on one machine too |
| A φ accrual detector | Not built. It learns the usual delay, and these stalls are rare and long |

## The eightfold timeouts stay

The hottest leader of the simulated 768 loses power at 40,000 a second. The early answers were a first version, from before they were committed.

| | 4 to 5 s later: commits a second | Resends for a commit | Median wait |
|---|---|---|---|
| No early answers | 30,600 | 22 | 1.6 s |
| Early answers | 39,400, calm from 3.5 s on | 0 | 20 ms |
| Early answers, `patienceFactor` 2 in place of 8 | 19,100 | 39 | 1.8 s |

With early answers and a tenth of the nodes starved, the backlog was gone after 3 s, and the next second had 52 / 165 ms.

## A wrong guess

Acknowledged datagrams with a resend after 20 ms were expected to save packets. They cannot: the last frame of an exchange needs an acknowledgement of its own either way, which makes the same 4 packets as TCP now has. See [datagrams](datagrams.md).
