# A budget of a rate times a time for shed clients: not in the product

**It won on three nodes and in virtual time. It [lost on twelve](#on-twelve-nodes), and was taken out.** The budget of [stalls.md](stalls.md) is still the product's.
The code and its tests are in the commit "coordinator: shed clients share a rate times a time, and not the windows' size (B300)".

**Problem.** [A short stall became an episode of up to 18 s](stall-timeline.md#ten-minutes), with processors idle. On three nodes at about two thirds of their peak, the backlog of a pause of 1 s did not drain at all.

**There the door lets in three times too much.** With a third of that budget, the same pause is worked off in about 2 s, if the machine has the capacity to spare.

## How it was measured

Three nodes, 48 shards and a million accounts shared six cores of a busy Xeon with `bench`, at 15,000 or 16,000 transfers a second. The data lay in memory, with 0.7 ms added to each sync.
One cluster read its switches from a file, and counted for each tenth of a second. Between trials the client dropped its backlog. The machine's speed varied by a third, so only large gaps mean anything.
The switches and the script, `benchmarks/stall-trials`, begin with the commit "coordinator: switches and counts for trials of stalls". Every audit passed, but for the run that took the floors off.

## What kept an episode going

For each node, three seconds after a pause:

| | Calm | The old budget | A fixed budget of 400, a second earlier |
|---|---|---|---|
| Permits of the window for transactions | 110 | 1,100 | 490 |
| Of those, in use | 37 | 450 to 550 | 170 |
| Requests under way | 60 | 900 to 1,050 | 300 |
| Requests in the coordinator's queues | 0 | 2 to 22 | 2 |
| From a request's arrival to its outcome, ms | 11 | 64 to 81 | 29 |
| Copies among the transactions | None | 24 to 37% | 11% |
| Commits in the cluster, 1,000s a second | 16 | 16 to 17 | 24 |

**No window or queue limited anything.** A window grows while first votes come within 35 ms and half of its permits are in use. So it settles at over twice what is in use, and the old budget was 1.5 times that, and more.
The backlog then waited in the threads, where a first vote is the quickest of three. An outcome took twice as long, and a reply waits for the slowest before it on its connection. That passed the client's 100 ms.
Each copy cost a look-up or an attempt, and five look-ups for other transactions. The copies of debits on short accounts also met B2074.

## Options

*Back* is the time after the fault until a second has a p99 within 50 ms. *No* means not within the trial's 4 s. T is the time in the budget, beside twice the quickest commit.

| After a pause of 1 s | Back, s |
|---|---|
| The old budget | No, in six trials of six |
| A fixed 400; the same with early answers at 80 ms; a fixed 800 with those | 1.8; 2.1; no. These three may be up to 0.5 s too low |
| Rate × time, with T of 45 ms; of 30 | No; no and no |
| T of 30, and four times the quickest commit | 2.5 |
| T of 20 | 2.6 |
| **T of 25** | 2.6. Later, on a machine that hardly held the load, no |
| T of 25, and a request gives way as soon as a timely outcome has waited 65 ms behind it | 1.7; 1.7; 2.0. With waits for funds ended too, no |
| T of 25, with early answers at 80 ms | 2.3 |

| After 3 s of syncs that take 20 ms longer | Before B2074's fix | With it |
|---|---|---|
| The old budget | No; 0.0 | 1.0; 0.0; 0.0 |
| **T of 25** (20 to 45 in the first column) | No in three of six; 0.8; 0.8; 2.8 | 0.2; 0.0; 0.8 |
| And giving way as above | No; no; 1.2; 0.1 | 0.1 or less, six times |
| And early answers at 80 ms | 0.7 | 0.1 or less, three times |

So slow syncs were mostly [hot accounts](../docs/commit.md#hot-keys) that hung, and the budget is what cures a pause. Giving way sooner may gain half a second. It refuses more, and was not shown to be worth that.

In virtual time, on 12 nodes whose sockets obey their shares, after a pause of 1 s:

| Transfers a second | The old budget: back, s; copies | The new |
|---|---|---|
| 7,000 | 2.0; 8,002 | 1.5; 3,181 |
| 8,000 | 3.0; 9,278 | 2.5; 3,790 |
| 9,000 | 3.5; 9,451 | 3.0; 4,725 |

## The rule

A fixed number suits only one machine. By Little's law the right one is the rate times the time that a reply may take.

- **The rate** is that of outcomes, without copies. It rises within half a second and falls within about six, so a stall does not shrink it. That is what [credit](credit.md) lacked.
- **The time** is a quarter of the client's timeout, and twice the quickest commit of the last 100 ms. That commit has waited for disks and links, and seldom in a queue. A far shard's distance takes its place if that is longer.
- **The least** is 80. An idle coordinator's old budget was 72, so no light load is refused that was not before.

Who is shed has not changed. Bulk loads and clients that never resend are not, and the budget does not apply to them.

## On twelve nodes

256 shards and a million accounts at 41,500 a second, on one host with 32 Zen 3 cores and no stolen time. Each row is one cluster.

| | Back after two pauses, s | After slow syncs | Resends, millions | Commits in the seconds after the first pause, 1,000s |
|---|---|---|---|---|
| The code before | 2.9; 1.5 | 1.4 | 3.2 | 48, 61, 53, 41 |
| With B2074's fix | 1.7; 1.9 | 0.2 | 2.1 | 60, 61, 40 |
| With this budget | 5.7; 3.3 | 4.4 | 8.5 | 32, 55, 46, 48, 49, 52 |
| With both, and other merges | Over 8, twice | 0.2 | 18.7 | 46, 41, 38, 40, 32, 35, 29 |

No counts were kept there, but arithmetic explains the last row. A node does 4,300 requests a second, so it gets about 145. If a reply takes 45 ms, with the socket's rest and the wait for earlier replies, that is 30,000 transfers a second, and the rate then falls further.
**So the time in the budget must be longer than a reply takes without any queue,** and the quickest commit says too little of that.

A least time bears that out. These are one audited cluster each, on another such host, with all of the release's other changes. The switches are in the commit "coordinator: switches for the least time in the budget of shed clients".

| | Back after two pauses, s | After slow syncs | Resends, millions |
|---|---|---|---|
| The old budget. **Kept** | 3.8; 2.8 | 0.1 | 2.4 |
| Rate × at least 60 ms | 2.6; 2.3 | 0.0 | 3.0 |
| Rate × at least 80 ms | 3.3; 2.3 | 0.2 | 3.2 |

They differ by no more than two runs of the same code do. The one of 60 ms also halves the copies in virtual time, and is the next to try: in turn with the old budget, five pauses each, on twelve nodes and on three.

## Wrong guesses

- That three nodes and a simulation without the socket's rests could choose the time for twelve.
- That the windows were too narrow in an episode. They were ten times their calm size.
- That the probe for slow syncs had widened them. They were as wide with it turned off, in one run that began in a backlog.
- That the rule would replace the other exceptions. Early answers and giving way were left as they are, and no trial went without both.

## What is left

- **On starved processors the quickest commit grows too,** from 5 ms to over 20, and the budget with it. A quarter of the transactions were then copies again. One run of the product at 16,000 a second, on the machine at its busiest and without B2074's fix, fell behind for good.
  To subtract the quickest read, which has the queues and no sync, might cure that.
- **After a pause of 4 s, nothing commits for about 6 s more.** The sockets hold millions of tries that are past their deadlines. None is looked up, so no client is shed, and each is parsed and then refused, at about 100,000 a second for each node.
- A pause of all nodes causes needless changes of leader.
