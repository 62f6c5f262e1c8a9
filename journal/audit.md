# The audit

**Problem.** The first outside check ([promises-check.md](promises-check.md)) was a test that kept its history in memory, knew twelve
faults, and had never been shown a bug in the store itself. It had to become a verb that takes tens of millions of operations, hurts
disks, and works across machines. [audit-runs.md](audit-runs.md) lists every run. Figures are from separate machines with 8 cores,
unless they say otherwise.

## Millions of operations: rounds

| Option | |
|---|---|
| One graph in memory | The old way. It grows without bound, and one violation's search is over everything |
| A streaming check that retires old transactions | Not built. A write in doubt may land at any later time, and the final reading touches every key, so nothing can be retired soundly without a new argument |
| **Rounds that share no key, id or connection** | Chosen. Strict serializability is local: if each transaction stays in one round, the whole is correct just if each round is. So nothing is lost, and the checker did not change |

A crowd moves to a new round after 200,000 exchanges. Each round goes to a file as it happens, and is checked by itself, on as many
threads as memory allows. All rounds are read back at the very end, so early writes must survive late faults. The verdict always comes
from the files, so checking again is the same code as checking. A history of 5.8 million exchanges takes 8 s, in a 6 GiB heap.

## Disk faults without a switch in the node

| Option | |
|---|---|
| A small tmpfs | Gives a true full disk, but takes root, cannot be slow or fail a sync, and the folder must move |
| Device-mapper or FUSE | Takes root and kernel modules that a developer's machine may lack |
| **A preloaded library** | Chosen. Ninety lines of C catch both Java's calls and RocksDB's, need no root, and count their hits. It cannot drop unsynced data, so power loss still takes real machines |

One machine can still catch a store that never syncs: fail every sync on every node, and send a write. `log-is-never-synced` answers `+OK`.

**A torn tail** is not at the end of a file, since log files are reused. The audit reads the newest file, waits, and takes what changed as
the tail, so it needs to know no format. My first version tore the old file after the log had moved to a new one. That is damage in the
middle, and the node rightly said so.

**Slow links.** `tc netem` was the plan, but the kernel here has none. nftables throttles and drops instead, so messages come late by
retransmission and not by a steady delay. The separate machines had real delays. `bench` already had `--sync-delay` and `--link-delay`.

## What planted bugs taught the audit

Four of the first five bugs were caught at once. **A leader that answers reads without confirming its reign was missed**, which is the
best-known bug of its kind.

| Try | Caught |
|---|---|
| Three cuts, with the old clients | No. A leader that is cut off steps down as soon as its successor can be elected |
| *Stragglers*: 32 readers at each node who ask about once a second and wait long. Busy clients are all stuck from the first moment of a pause, so nobody was asking a leader *after* it had been deposed | No, in 8 pauses and 3 cuts |
| A new fault: hush the writers, pause the leader, and wake it while cut off (fefe91a) | No, in 9 tries. Removed |
| A blunter bug, in which the read also does not wait for the leader's earlier writes | Yes, in 3 pauses, by a straggler's read. Not in 3 cuts |

My explanation, which I did not confirm: a read queues behind the leader's unacknowledged writes, and a deposed leader nearly always has
one that will never commit. So the subtle bug stays beyond the audit, and the checker finds it in 2 s. The catalogue has the blunt one.

The same runs showed that the evidence was not small: one cycle printed a `MULTI` of 200 lines. Operations are now cut down to the keys that
the violation names.

## How much it misses

I ran it once against each of 36 bugs that others had written for the checker (659bad5, seed 1, two to four minutes each): the 20 of
resharding under 20 splits, kills half-way and pauses, and 16 more of my choosing under the default faults. **It caught 11.**

| Bugs in | Caught | By a wrong answer | By a node's own assertion, or a hang |
|---|---|---|---|
| Resharding | 6 of 20 | `ids-stay-behind`, `uncommitted-writes-stay-behind`, `undecided-attempts-stay-behind`, `write-lands-after-the-last-parcel` | `both-sides-commit-the-whole-part`, `copies-share-a-name` |
| The coordinator | 2 of 3 | `decline-answered-before-it-is-recorded`, `withdrawn-means-failed` | |
| Replication | 2 of 9 | `suspect-votes` | `commit-past-the-verified-prefix` |
| The table | 1 of 4 | `copy-takes-its-last-position` | |

Most of the others need a particular order of several messages and crashes. So a clean audit says that the running system has no common
bug, and that disks, sockets and threads behave as the checker assumes. It is no substitute for the checks. I added a count of the keys at
the end for two of the misses, `new-keys-are-not-counted` and `scan-runs-past-the-split`; twelve splits drew out neither.

## Wrong guesses

- **That a verb's length is the operation's.** `split` returns about a second after it is asked, mostly waiting for replicas to settle, so a
  kill "half-way" could come after the work was done. A kill now counts only if the status still lacks the change once the victim is dead.
- **That a wait belongs to the fault in which it ends.** A 2-second cut was blamed for 16 s that the fault before it had caused. It now
  belongs to the one in which it began.
- **That a decline needs a write that was seen.** That holds once everything has been read back. In a run that was cut short, a write in doubt
  had landed unseen, and the checker accused the store. Such a write now excuses a decline until a later read shows that it never landed.
- **That a stale map was the audit's own mistake.** After one refused split I taught the audit not to plan while a shard was unavailable. The
  campaign then failed four times in the same way: `status` itself could show the founding map as healthy.
