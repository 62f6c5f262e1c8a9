# One unsteady test in each run

**The problem.** Two runs of CI in a row each failed one test of 3,500, and a different one. In the second, a lone `MSET` of 7 MiB on an idle cluster of three nodes got `-REFUSED`.
CI keeps only the end of its output, so the nodes' logs were gone.

## What can refuse a lone write

| Path | Was it that? |
|---|---|
| A pool of memory, or a shard's limit on bytes | No. The smallest pool holds the largest request, and no run showed a mark of theirs |
| The coordinator's queues, or shedding | No. The write weighs 1,800 of 8,192, and nothing waited |
| An election, or a lead that follows health | No. No run had an election after the founding. A coordinator also resends to a new leader, and refuses only after 1.5 s without one |
| A lost lease | No. A write is then in doubt, not refused |
| A pause of over 2 s | No run showed its mark. The longest collection took 0.7 s |
| **The withdrawal after 1.5 s** | **Yes.** The marks were `withdrew an attempt`, `refused an attempt unseen` and `gave up cleanly` |

## Why it took so long

Six such writes went to each new cluster of three nodes and eight shards. The machine had a load of 50 to 60 from other work at idle priority. Each row is one run, in seconds.
"Short-lived" nodes have [no optimizing compiler and an untouched heap](suite-time.md), and two cores. Users' nodes had three.
"Neighbours" are four processes on the same cores that touch new memory at idle priority, as searches do, and one that floods the disk.

| Nodes | Folder | Beside | The six writes |
|---|---|---|---|
| Short-lived | Disk | | 0.47, 0.79, 0.26, 1.32, 1.22, 0.69 |
| Short-lived | Memory | | 1.51, 1.73, 0.26, 0.37, 0.22, 0.27 |
| Users' | Memory | | 0.39, 0.41, 0.19, 0.25, 0.25, 0.25 |
| Short-lived | Disk | Neighbours | 1.91, **1.90 refused**, 1.57, 0.40, 0.32, 1.15 |
| Short-lived | Memory | Neighbours | 0.91, 0.45, 0.18, 0.32, **2.04 in doubt**, 0.37 |
| Users' | Memory | Neighbours | 0.51, 0.31, 0.51, 0.34, 0.38, 0.30 |

On this virtual machine, the first use of 2 MiB costs 8 to 9 ms, since the host has to supply the page. A write that is copied many times on three nodes pays that inside its deadline, unless the heap was touched in advance.
In an earlier pair of runs on two cores, touching alone took the worst write from 1.05 to 0.29 s.

So the node did what [the manual says](../docs/wire.md#how-long-a-request-takes), and the runner had given a test of large values the nodes that suit small ones.
A longer deadline for large writes was rejected: stock clients send a write again after 3 s, whatever its size.

## What changed

- Tests that send megabytes or long pipelines, and bear no refusal, get users' nodes and more cores.
- Clusters under load that used over four fifths of their cores get one or two more. They are bound by CPU, so they end sooner.
- Tests of what a command means do as the manual says after a refusal, in `RawClient.untilOutcome`. Its predecessor tried 100 times without a pause, and a node that refuses at once uses those up in milliseconds.
- A comparison with Redis begins an episode again after a refusal, twice at most. It had been 150 s of commands of which none might be refused.
- Tests wait for a leader or for a text of `status`, where they had read it a second time.

## What harsher runs found

About 190 tests on real processes and 1,350 others ran beside busy loops, with half to a third of their usual CPU time. Two failed, and both had measured speed without meaning to:
`bench` rightly stopped a ladder of rates on a slow new cluster, and the gate's start used up a `--time` of 12 s.
A whole run then found a race in `FormerFoldersTest`, which read the cure from a status in which one node still lacked its lease.

## Starved by nobody

That run also called a passing test starved, which fails CI. Its jobs were then sampled every 1.5 s. Clusters often got only two fifths of their cores while their threads waited, and the limit is a third.
In most such samples nothing else ran there: the cores were idle for a quarter of the time, and the hypervisor took up to a third. The likely cause is a host that is slow to wake an idle core.
Idle time now counts as the job's own, since nobody took it. Busy loops leave none, so they are still noticed. Long tests that wait for a result at every step are no longer watched at all, since they cannot pass by doing nothing.

## Wrong guesses, and what was not done

- **The shared disk.** The first guess was a neighbour's flood, and the plan was a `tmpfs` for each job. But the write was as slow in memory. In the logs of a whole quiet run, about 15 syncs took over 250 ms without a test's asking for it.
  Folders in memory would also change the timing of every fault test.
- **Keeping searches off the clusters' cores.** They take 19,000 s of CPU, and clusters reserve about 37,000 core-seconds, so the run would take at least 29 minutes with perfect packing. Users' nodes hardly noticed such neighbours.
- **Resending large parts less.** A coordinator resends a part after 100 ms of silence, whatever its size: 10 to 23 times in those six writes. Its cost was not measured.

## The two tests that failed CI, checked again

Someone who had not written their repairs read them and tried them.

**`BeyondRedisTest`, the limit of 8 MiB.** The cause was the withdrawal above: the test is about sizes, and sent its `MSET` once. Its first repair sent again after any refusal, and that was weaker.
With a planted refusal of the first large `MSET`, at once and in the usual words, it passed. It now uses `Requests.untimed`, and fails on that plant: "0.049 s, which only a withdrawal excuses".
Only the first try is judged so, since a node that has just stalled may rightly refuse at once. Some try must still succeed within its 1.5 s.
The time itself is held by `DeadlinesTest` and `CallDeadlinesTest` in virtual time, and by `DefaultSettingsTest` on real processes. Each of those has one try.

**`FullDisksTest`.** It read `status` at one instant, and a node near its limit is full and has room by turns, as merges free space. [Its first repair](suite-time.md#a-test-of-full-disks-that-raced) allowed for one node with room, but still read once, in three tests.
The first now takes readings, each after a refusal, until `status` and the metrics all show the full disks. The second waits for one status in which a disk is full and no shard is. The third judges the first status in which the shard has a leader.
The replies to its `TXN` and `EXEC` still have one try, amid an unbroken spell of refusals.

A second reader calls the first two a little weaker, since a `status` that flapped between right and wrong would pass. No promise is about that instant, and the nodes' own views of each other lag, so they stay so.

**`HoldsTest`** failed a third run. That was no race in the test, but [a wrong answer](bug-2093-late-capture.md).

[The other tests](tests-under-stalls.md) were then read for the same mistakes, and run under stalls.

## A fourth test that failed CI

`ShardReconciliationTest.keysThatARolledBackShard…` waited in vain for its two votes to be orphaned. **The store was right, and the test's set-up raced.** The race is as old as the test.

It waited for one more collection of votes on shard 0, and took that to mean that the two attempts' votes were gone. But stamps are whole seconds, and a collection takes those that the shard had seen when its period began.
The writes that warm the coordinators up usually have the attempts' stamp, so one collection took all. If a second ticked between them, the two votes went only with the next collection, 5 s later.
That raced with the restart of three nodes and their election, which took 5.8 and 6.1 s in two runs here. If shard 1 asks first, shard 0 still has its votes, and the attempts are decided in the usual way. So this race is lost on a *fast* machine, and no stall can show it.

| Change, for the trial only | The old test | The new one |
|---|---|---|
| None | Passed twice | Passed |
| A period of 7 s in place of 5 | Passed three times. Our first guess had left the stamps out | Passed |
| That, and a second's sleep after the first write | **Failed, with CI's line and message** | Passed |

The test now reads the latest stamp from shard 1's table, and waits until shard 0's table says that it has forgotten that one. No assertion or limit changed.
CI's message had been cut off within its table of nodes, so another cause cannot be ruled out. The runner's last lines now leave out the nodes that are up, and keep four times as much.

The new test passed five rounds of late threads, and three of pauses and slow syncs. An independent reader found it stricter, and no race short of a stall of 10 s.
Nineteen more classes then ran once with threads late by 30 to 400 ms, and 72 of 73 tests passed. `SlowNodeTest.aNodeThatIsShortOfCpuTime…` did not find its node slow. A node is judged against its peers, and the stalls probably made those as late; we did not confirm that.

The whole suite then passed on three clean clones: of 08a15298 on 20 cores (3,932 tests), of 190e5c9d on 26 (3,929), and of 7c3f3c8c on 32 (3,936, in 21 minutes).
Of the scripts that are expected to fail, B2046's passed in all three, and those of B2021 and B2108 in the first. None of those bugs is known to be fixed.

## Why `DurabilityTest` is so costly

One case took 98 s on three cores. Of its nodes' CPU time, 104 s went to the two compilers and 73 s to the loops. The three lives of the cluster took 17, 23 and 50 s.
The load goes on while all nodes are dead, so each life meets a backlog with code that is not yet compiled, and the compilers compete with the loops. Which change made that worse than before was not found.
