# B206: a second founding while the witness's share is not mounted

**The scene.** A cluster has one founder, and grows by joins. All nodes stop, the founder loses its disk, and an operator runs `--found` again while the share is not mounted.
`--found` made the witness's folder in the empty mount point and exited with 0, and the founder served an empty store. With several founders this fails, since the others do not find the first one's claim.

**The cause.** An unused witness and an unmounted one have the same contents: none. So the evidence must come from elsewhere.

| Option | Verdict |
|---|---|
| Demand that the folder exists | It breaks the fixed interface, by which the folder is made if need be. It also misses a witness that is the mount point itself |
| Demand another file system than the data folder's, or a network one | It refuses every trial on one machine. And the first misses the usual server, whose data has a disk of its own while the mount point is on the root |
| Refuse a new folder inside any empty one | It refuses an honest first founding in a fresh temporary folder |
| Ask the other nodes | The founder's description names none, and they are down |
| **Refuse a path below a mount point that `fstab` or a systemd unit declares, and that has no file system** | Chosen. It works on a machine that was installed anew. An automounter is triggered first, and its placeholder does not count |
| **Keep a receipt of the founding outside the data folder** | Chosen, for shares that were mounted by hand, which are the ones that a reboot loses. It has the witness's mount point, and the inodes of the folders above it |

By the receipt, `--found` refuses if that mount point has no file system now, or if the nearest folder above the witness is empty and is another than it was, as with a container's new volume.
A witness that was erased on purpose, on the same share, passes both. Device numbers are not compared, since those of NFS change at each mount.
A receipt beside the secret was considered, but that folder is often read-only. A declared mount point that would also hold the data folder is ignored, since images for containers carry stale tables.

**Tests.** The bug's own script passed unchanged. `WitnessShareTest` replaces it, and has the mount tables as files. No real NFS share or automounter was tried.

**What remains.** A founder with no receipt (a new machine or user, or no writable home), whose share is neither mounted nor declared, or is declared only in an automounter's map while that is stopped.
Its flags, its folders and the silence of the network are then those of a first founding on one machine, which must succeed. It is the same as naming another witness.

## The rest

An independent test showed that remainder, and also a declared share that was missed because `fstab` spelled it with a link.

The second founding can be refused only if the first needs something too. So a sole founder that other machines can reach needs a file `piecewise-share` in the witness's folder or the one above. An operator makes it, and no verb does. That is the cost: one step of set-up.
The receipts are gone, and declared points are compared by their real paths.

A founder on a loopback address can have no peer on another machine, and trials there should need no step. At first it needed the marker only below an empty folder. That missed a witness that is the bare mount point itself, or whose mount point does not exist.
Then it went without only if the witness was beside its data, new among other files, or right in a mounted file system. An independent test founded such a cluster again, with its share gone from beside the data.

## The last part

No exception is safe. In one run a founder on loopback is a first trial, and in another it has lost its disk and the share while its peers are down. Its flags and all that it can read are the same. So every sole founder now needs the marker.

| Exception that was considered | Why not |
|---|---|
| A witness right in a mounted file system | The missing share's mount point may have been in it, and a container's new volume is one too |
| Found without the marker, and demand it at the first join | The second founding joins nobody, and serves its empty store |

A marker also counted beside a link to the share, or above a witness that is the mount point itself. It would have stayed there without the share, so it no longer does.

**Cost.** A script that runs `node --found` for a single founder on one machine needs one `touch`. `demo`, `up`, `restore`, `--witness none` and several founders need none. A script that makes the marker at each installation defeats the rule.

**Tests.** `WitnessShareTest.aSoleFounderNeedsTheMarkerWhateverTheFoldersLookLike` and `aMarkerThatWouldStayWithoutTheShareDoesNotCount`.
