# The witness's files, and founding with a witness

**Problem.** The record that shows old disks must live outside every node's disk, and operators already have one such thing: a file share. A share offers little. It has no lock that survives a partition,
it can hang for ever, and when it is not mounted it looks like an empty folder. Two leaders of the directory may write at once, and a power cut may come in mid-write.

## The files

| Option | Verdict |
|---|---|
| One file, replaced by a rename | A deposed leader's late rename replaces a newer record. Only a lock would stop that |
| One file that is appended to | Appends of two clients interleave on NFS, and the file must be compacted under a lock |
| A new file for each record, with the last few kept | The first plan. An older file is of use only as a fallback, and a fallback is wrong: a node may have been told of the topology in the damaged one |
| **A new file for each record, and all earlier ones deleted** | Chosen. If the latest is damaged or lost, nothing is left to be believed, and the witness counts as out of reach until the next write |

A file is named by the founding's id, the generation and the record's position. It is written under another name, synced and renamed, and its checksum covers its name. So a torn file never has a name that counts,
and a renamed one is refused. `WitnessFolderTest` cuts a file at every length and flips every bit. A node's start is an empty file with the mark in its name, which cannot be torn.

**An empty folder is no witness.** The obvious reading, "no record, so nothing speaks against this disk", would let old disks serve whenever the share is not mounted. So only a claim writes a cluster's first file, and nodes never make the folder.
There are two claims. A founding's confirms any disk, since no disk can be behind yet. That of the `witness` subcommand confirms none. With one kind, naming an erased witness again would have been a `resume` without its checks.

A claim needs no exclusive create or hard link, which some shares lack. Each claimant writes a file with its own founding's id, lists the folder, and withdraws if it sees another's.

**Threads.** A call to a hung share cannot be cancelled. One thread for all witness work would have made a hung witness impossible to replace, so each location has its own, with a queue of 16.

## Founding

All founders run `--found` at once, and none knows the id yet, so `--found` only checks that the folder is unused and writable. The first founder claims it when it has drawn the id, before it binds its own folder.
The claim holds that founder's nonce, so after a crash between the two steps it replaces its own claim and nobody else's. Each other founder waits until it sees the claim. That catches the likeliest mistake, a path that is local to each machine.

This replaces three things: the first founder's 3 s of listening for callers, `members.json`, and the rule that half of all nodes must answer before a restarted shard serves. A first start is 3 s shorter.
A node that has joined used `members.json` to know that rival founders were a minority. It now stays up if its witness still names its founding.

**What that costs.** If a cluster is founded again with another witness, and the first witness is kept, a folder of the first cluster that holds a shard alone serves until half of the described nodes contradict it. It sees what it
would see if they were dead, and dead nodes that hold nothing must not stop a restart (B73). Founding again in the same folder needs it erased, and then the old folder waits. A second `--found` while the share is not mounted is not caught either, since the folder is made if need be.

## Local clusters

| Option | Verdict |
|---|---|
| An absolute path | A moved cluster loses its witness, and a copy writes to the original's |
| A field in `cluster.json` | Descriptions are copied to found other clusters, and nodes that join keep an old one |
| **`../witness`, from each node's data folder** | Chosen. It moves with the folder, and a copy has its own |

`up` claims a witness for a cluster of d98a959a only if no node's folder names one. So erasing the witness of a newer cluster leads to `resume`, and not to a blank witness. A backup from before the upgrade is pointed to the existing witness, and found old.

## `resume`

It refuses while a node may yet hear from the witness. Without that rule, a script that ran `resume` after every start would win the race against the witness, which is asked only after 2 s, and old disks would serve.

## On real processes

Before the rule for old disks, the tests of B19, B23, B26, B135 and K2 each read the old value, `up` served K3's old disks, and B73's cluster did not heal in 60 s.

**A wrong guess.** B26's test first expected the removed founders to show as old disks. They stopped as removed nodes instead, because the directory had dropped their marks. But a node that was removed in the cluster's last second still
had its mark in the record, so it was found old and stayed up, serving nothing. A record that removes a node now has no marks for it, and the witness prunes its starts.
