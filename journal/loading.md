# Founding a cluster with its keys

**Problem.** The benchmark needs 100 million stored keys, and a large cluster 15.6 million on each small machine. Over the wire each of them is voted on, logged three times, applied, and merged several times.

| Option | |
|---|---|
| Larger transactions | Still a log entry and a memtable insert on three replicas, and then the merges |
| A log command that names a file to ingest | Works on a live cluster. But every replica must hold the file until it has applied that command, which is a new protocol, and locks and splits must wait for it |
| Put files into a stopped cluster | Its replicas stand at different positions, and an old disk would come back without the keys |
| **Make them part of the founding** | No new protocol. Only for a new cluster |

`up --load` and `node --found --load` deal the rows into a file for each shard, sort each, and give every replica a copy to adopt.

**The trap is position 0.** A log that begins there tells an empty replica that it has missed nothing. So a replica that lost its table would follow, and could lead, without the keys. Loaded replicas
begin as if one command had been committed, saved and forgotten. That is a state which the checked log reaches by itself, and from which an empty table must copy. `LoadingTest` erases all three
disks in turn. Every start is still [suspect](suspects.md), and the files have checksums that the scrub knows.

**Replicas are identical** on one machine because they copy one file. On several, the digest of the input ends the cluster's name, which peers and folders already check. A key that is given twice
is refused, since the winner would depend on the order of threads.

| Single runs | Time |
|---|---|
| 100 million accounts, 256 × 3, until every shard serves; 12 cores of a machine with a load near 100 | 72 s, 230 s of CPU, 7.3 GB |
| The same on six quiet 6-core machines, each founding two nodes from all the keys | 21 to 26 s |
| One shard of 15.6 million, on one core of the busy machine with a 1 GiB heap | 42 s, 390 MB |

A founder reads all the input to find its share. For 4 billion keys that adds minutes on each machine; it was not run.

`bench --loaded` works the opening balances out, and reads only a sample first, which would otherwise warm the caches. Its audit still reads every touched account.
