# Forced recovery

**The problem.** `--accept-risk` made one restarted node trust its own disk. Two independent reviews showed that this was both unsafe and insufficient.

- After two logs were damaged, the documented repair lost 299 of 400 writes that were acknowledged *afterwards*. The two nodes had kept their tables, at a position beyond the end of
  the third node's log. A table stores a position and no term, so they skipped the new commands up to that position. With only 20 later writes the shard stopped for good.
- With one machine lost after a full restart, every survivor had to be restarted with the flag, and nothing said so.
- It waited for all nodes but one, counting every node that there had ever been. One retired machine disabled it.
- Two lost machines needed two stand-ins on empty folders.

## Telling the abandoned history from the new one

Only the last option was built.

| Option | Judgement |
|---|---|
| Store a term with the table's position, and erase a table that is not on its log's history | The review's suggestion. It changes the contract between log and table for every command. A forced replica can also reuse a term of the history that it lacks, and a log that has been cut no longer knows the term at an old position |
| Have the operator erase the other folders | It throws away tables that may hold more than the surviving log, and does nothing about a folder that is restored later |
| Force only the membership, when a majority of the logs survive | It would save a copy in the commonest case. But nobody can verify that those logs are current, and it would be a second mechanism |
| **Begin the new log 2^40 above the old in term, index and position** | Chosen |

The forced replica applies its whole log, has its table save the same rows under the new position, and makes that the base of an empty log. Every other disk, including one that
is restored a year later, is then simply behind the base, and ordinary snapshot transfer replaces it. The steady state has no new code. The intention is logged first, so that a crash between the table's step
and the log's resumes it.

We first took "the old log" to be what the survivors report. A review then ran two recoveries, the second from a folder that had not seen the first. Both began at the same base, and a folder from between them was taken for current. The base
now also lies above the operator's clock, counted in millionths of a millisecond, so recoveries are ordered unless that clock goes back. That was not yet true: a second review showed that a gap of 2^40 is 17 minutes of that clock, so two recoveries in a row ran ahead of it.
The gap is now 2^30, one second of it, and a recovery takes at least five.

**The price** is a full copy of each forced shard to each other survivor, during which the shard does not serve, even when nothing was lost. We could have served at once from the one replica, but
then new writes would have had a single copy although a second node was at hand.

Since any replica is a safe choice, the choice only decides how much is lost. `recover` takes the one that Raft would elect, unless a table has outlived its log and is further on. In the review's script
that now keeps 299 of the 300 earlier writes, which the old procedure gave up, and all 400 later ones.

## One command

The steps are driven from the operator's command, and each is a message to a checked machine. The command looks at all survivors, takes the next step that is due, and looks again, so it can be repeated.
Lost nodes are removed from the topology by the directory, as an ordinary change. We first planned to write that topology on the hosts directly. But a directory that is alive may be moving a shard at the same moment,
and a forced one may know of changes that no host has heard of. So a host changes the topology itself in just one case, when the directory has no survivor at all.

The directory also skips a million epochs then, because a shard ignores any order whose epoch is below that of one it has obeyed, and the topology may have lost that order.

A group is forced only if it has had no leader for 5 s and has no trusted majority. Otherwise it might commit between the command's look and its order. We first counted that majority among the topology's members.
The same review lost two nodes during a move, when the log was in a joint configuration, and the command waited for ever. It now counts among the members that the latest log names.

**A guess that we had overlooked.** A test that wrote to two shards and then destroyed one of them failed once: the surviving shard's half was gone too. The likely cause is that it had not yet logged the decision,
and the empty shard, asked for its vote, logged a no. That is the ordinary protocol, but after a loss it is a guess. So the command lists what it will give up before it forces
any shard that may have lost writes: see [B27](bug-27-recover-does-not-list.md).

## Why we had missed it

- **The checker** had a check of `--accept-risk`, but it asked only for progress, on intact disks. Its clients held a position and no state, so a table with the wrong contents could not be expressed.
  The clients of `replication.forced-restart` hold the list of their commands and outlive their logs. With the old behaviour put back, the staged check found a violation with each of three seeds, within 7,000 runs.
  One was this defect, and its trace is kept. The other two overwrote a committed entry.
- **The audit** never uses the operator's escape, since no promise spans it. The tests that did erased whole folders, and so never left a table behind.

## What remains

- The command's own choices have tests on real processes, and no check.
- A replica that was part-way through a copy has some rows that are newer than its position. If it is the only survivor, those rows stay.
- A lost node that is in fact running, with a second one, is a majority of the old group. The command can only check that it does not answer.
