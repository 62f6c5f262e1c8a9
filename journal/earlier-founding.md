# A folder of an earlier founding (B207)

## The problem

A cluster is founded again with another witness. Its only holder is then started, alone, on its folder of the first founding. That folder names the first witness, which confirms it.
The node read the first cluster's value and confirmed a write. [An attack](attack-on-the-witness.md) showed this on real processes.

The folder and its witness are exactly those of an honest restart. So the cure must lie in something else that the start can see: its machine, or its peers.

## The options

| Option | Verdict |
|---|---|
| Wait until half of all nodes confirm, as d98a959a did | No. That was B73: dead nodes that hold nothing stopped every shard |
| The second founding retires the first witness | It cannot. Its folders are empty, so nothing tells it where that is |
| The description or the command line must name the founding or the witness | No. Every service file would have to change, and change again with `witness FOLDER` |
| A file beside the secret or the description | No. Both are usually read-only, the description may be flags, and several clusters may share a secret |
| The later founding wins, by its clock | No. A stray node that was founded by mistake would stop the live cluster |
| **The machine remembers the founding that its node last entered** | Chosen: `LatestFounding`. It alone cures the attack's scene |
| **A start waits while half of the nodes that answer contradict it** | Chosen: `BootstrapRules.Contested`. It covers a new machine, as soon as one peer of the second founding runs |

**The file** is beside the data folder, or in the user's state folder where that cannot be written, as with `/var/lib`. It is written before an empty or prepared folder is bound, and when most nodes confirm a folder, which covers upgrades.
`--found` alone does not write it, since a folder that was only prepared has confirmed nothing. An unconfirmed start does not write it either, or a wrong folder would lock the right one out.
Its name covers the node's peer address, so a trial cluster on the same machine touches nothing of the live one.

**The wait** holds only a start, never a node that serves, and silent nodes never cause it. A stray node can hold up an honest start only while no other member answers.
The two then see the same thing, and either may be the wrong one, so both wait. A node that joined goes by its witness here, since its description may list only two nodes.

## What is left

The old folder is started where no such file is found: on a new machine, in a container with no lasting folder but its data, under another parent folder, or at another address. Its witness was kept, and no node of the second founding answers.
Then no byte that the start can read, and no message that it gets, was touched by the second founding. It is the restart of a cluster whose other nodes are dead, which must serve.
That is the first of [the three limits](../docs/promises.md#what-no-system-could-notice): a witness that goes back with the disks.

`BootstrapTest.aFolderOfAnEarlierFoundingDoesNotServeByItsOwnWitness` has both scenes, and the honest restart.

## The rest

An independent test showed that remainder. "Must serve" was a choice, and it is now reversed: on a machine that remembers no founding, a node waits until more than half of the described nodes confirm its own, unless the description names it. Its log has the command by which an operator vouches for it.
The cost is that wait, on a new machine, and at every start of a container with no lasting folder but its data. The same test has the scene.

A node that had joined was exempt at first, since its description may list only nodes that are gone. It now waits too, for [the members that the witness lists](bug-344-founder-waits-for-removed-nodes.md). `ChangedMembersTest` has that.

## What cannot be fixed

The whole old machine comes back, or most nodes' old folders do, while no node of the second founding answers.

| | Run A, which must serve | Run B, which must not |
|---|---|---|
| First | The cluster stops, and its machines are saved | The same |
| Then | Nothing, for a day | It is founded again on empty folders, with a witness on another share. That cluster confirms writes, and stops |
| Last | The saved machines start | The same |

The second founding's inputs do not name the first witness, so it cannot write there, and what it wrote on the machines has gone with their disks. So the old nodes read the same disks, the same witness and the same clock in both runs, and hear only each other.
Nor can the second founding refuse: it sees what the first founding of any cluster sees. To stop B, every restart of all nodes would need an operator, and a power cut would not heal unattended. `--witness none` is that choice.

Steps of set-up would narrow this, and none closes it:

| Step | Verdict |
|---|---|
| Each node's description or service file names the founding | It comes back with the machine |
| A machine that remembers no founding always needs an operator's word, even with a majority | It would stop most folders on new machines, until the operator gives the id, which only those folders have. Every upgrade from d98a959a, cold restore and container without a lasting folder would need that step. Not built |
| `--found` refuses while a witness in the same parent folder lists its address | It would stop the script's scene, whose witnesses are side by side, and not run B. A restore by 305d4910's guide would be refused until the old witness is moved, and a drill would be told to move the live cluster's. Not built |
| The second founding retires such a witness, or notes itself on the share | A drill with the same description, in a network of its own, would stop the live cluster's next restart |

Erasing the first witness does close it, and only the operator knows where that is.

`earlier-founding-returns-whole.py`, among the known issues, is expected to fail.
