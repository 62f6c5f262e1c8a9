# A second founding took the place of a grown cluster, and stopped its members

**State: fixed, but for a founder that no later member dials. If none can reach it, no fix is possible.**

**How it showed.** An independent test of operations grew a cluster from one node to four, erased the founder, and ran `--found` on it again. It served an empty store at the old address, and
acknowledged writes that the cluster never got. A true member then exited with 2 at its next start, on the word of that one node. So did a member of a cluster whose three founders had been removed,
once a new cluster was founded on their machines.

**Cause.** `Bootstrap` counted only the nodes of the description, which never gains members or removals. A sole founder had nobody to ask, and ignored those that dialled it.

**Fix.**

- The first founder listens for 3 s before it draws an id. It exits with 2 if a node that its description lacks has dialled it as a member of another founding of the same cluster.
- A node keeps the members that it last knew in `members.json`, once they differ from its description. If half of the described nodes contradict its folder, it asks those members, and their answers decide.
  The file is read only then, so it cannot stop or delay a start that would have succeeded without it.
- A node on an empty folder that finds no cluster now mentions `--join`.

**Test.** `BootstrapTest.aSecondFoundingNeitherReplacesAGrownClusterNorStopsItsMembers` fails without either of the first two changes.

**Cost.** The first start of a cluster that is founded with `node --found` takes 3 s longer. A running cluster also dials its removed nodes, so a new cluster on the machines of its removed founders needs another name or secret.
A data folder may hold one more small file. It is written about a second after a change of members, so a node that dies
within that second judges by the members that it knew before.

**What is left.** If every node that joined later is down, cut off or silent for those 3 s, the founders see just what they saw at the first founding: prepared folders, the same description, and no caller.
Any rule that lets the first founding succeed lets this one succeed too. Nor can they stop when a member dials them later, since by then they may hold confirmed writes, and the caller may be a leftover of a cluster that was
given up. The two clusters never mix, and the old one keeps its data. `founded-again-while-the-others-are-down.py` among the known issues shows it.

**Review.** An independent test found that only the directory's leader dials a founder that holds no replica, so one cut link is enough to bring the bug back. To have every member dial the first founder would close that, and was not tried.
It also saw that a folder of an earlier founding that had grown no longer exits with 2 while its own members are silent. It stays up, and answers `-TRYAGAIN`.

**The cure.** The argument above assumed that all memory is on the nodes' own disks. [The witness](witness-files.md) is not, and `BootstrapTest.aSecondFoundingNeitherReplacesAGrownClusterNorStopsItsMembers` has taken the place of the script.
