# Founding a cluster once, even if interrupted

**Problem.** An empty disk must never found a group, or erased folders could come together as a new, empty store that answers as if
it were the old one. Yet `up` must found on its first run, without being asked, and may be killed at any point of it.

| Option | Why not |
|---|---|
| `up` founds each folder that is empty | An erased folder is empty too |
| A `--found` flag on a node that then goes on serving | It ends up in a service file, and founds again on the day that the disk is lost |
| Write `cluster.json`, then found the folders | Killed in between, it leaves a cluster whose folders look erased: safe, but stuck for ever |
| Found the folders, then write `cluster.json`; without that file, erase and begin again | Someone who deletes or moves that one file loses all their data at the next `up` |

**Chosen.** `up` writes `founding.json`, founds the folders, and renames the file to `cluster.json`. No node starts before the rename.
So `founding.json` is positive proof that the folders beside it never served, and only then are they erased and made again. Folders with
neither file are refused, and left alone. On real machines, `node --found` prepares an empty folder and *exits*, so it cannot stay in a
service file.

The identity that folders and peers are checked against includes the number of shards and the nodes that hold them, not only the name.
The shard map is computed from those, so one mistyped number would otherwise have a node serve old rows under the wrong slots.

**Evidence.** The first `up` was killed with `kill -9` after 12 delays from 0.6 to 3.2 s. That left nothing (2 times), a draft of
`founding.json` (3), the whole file with no folders (1) or with folders (4), and a founded cluster with nodes starting (2). Each time a
second `up` gave a serving cluster, and `down` left no process. `FoundingTest` keeps the cases that need no timing.

**A wrong guess.** At first each node wrote its own pid file once it had its folder's lock, so that a refused second process could not
hide the first. But recovery comes before that, and during it an interrupted `up` would have left a node that `down` could not see.
Now the launcher writes the file as it spawns, under the cluster's lock, and a pid counts only if that process is a node on that folder.
