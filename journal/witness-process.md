# The witness as a process

The witnesses' protocol is a machine. This entry is about what runs it: the transport, the storage, and the verbs that fill a witness.

## The problem

Three needs pulled against the node's own runtime. A renewal must not wait behind a node's load, or an overload becomes an outage. A witness must start quickly and be small, since every
trial and every test has one. And an operator's command must reach it with no node running, and with no certificate of its own.

## The transport

| Option | Why or why not |
|---|---|
| A witness is a peer of the `Network` | It would need a node id, the cluster's identity in its hello, and a place in every topology. Renewals would share a connection and a thread with replication, and the lease's gate would need an exception. Two processes with one id, the very case that witnesses are for, would evict each other |
| RESP, on the client library | It blocks, and has the operator's token in place of the peers' handshake. Topologies would need a second encoding |
| gRPC | A large dependency for one kind of call, with authentication of its own to bridge |
| **Numbered frames after the peers' handshake** | Chosen. `RpcClient` and `RpcServer` reuse the frames, the proof of the secret, TLS and the limit on strangers. A client has its own thread and sockets |

Wrong guess: the server first demanded a client's certificate, as a peer's port does. But `witness replace` and `status` have only the authority's file. The proof of the secret is bound to the TLS session, so a certificate adds nothing.

A connection that owes a reply for 5 s is dialled anew. TCP doubles its wait after each loss, so after a long cut it could stay silent for longer than a lease.

## The storage

| Option | Why or why not |
|---|---|
| One file, replaced at each sync | The whole table, with the topology, for each group of renewals |
| RocksDB | A native library and its threads, for a table of some 100 KB |
| A journal of its own | A second format to checksum, compact and fuzz |
| **The node's `SharedLog`,** in segments of 1 MiB | Chosen. It has checksums, group commit and cleaning already |

A log takes a bad last block for a write that a crash tore, and drops it. For a witness that is going back in silence: it has answered from that block. So each sync also renews the log's `SyncedEnd`, at the cost of a second sync for each group.
Damage then always shows, and the witness starts empty under a new name. `MachineServerTest` flips the last write to show it.

## What it costs

One witness with TLS, and 1,000 connections that each renew once a second with a new mark. All dial within the first second. The witness and the load had four cores of a busy machine,
and each row is a single run of 15 s after 20 s of warm-up. No renewal failed.

| | CPU | Wait, p50 and p99 | Last first lease | Resident |
|---|---|---|---|---|
| A sync as soon as the last has ended | 0.60 cores | 2 and 10 ms | 5.0 s | 123 MiB |
| **20 ms between syncs** | 0.33 cores | 52 and 70 ms | 9.2 s | 118 MiB |

Wrong guess: that group commit alone would make a crowd cheap. On a fast disk the groups stay tiny, so syncs were half of the cost. A lease lasts 10 s, so 50 ms cost nothing.
The last column is 1,000 TLS handshakes on two threads, in a JVM without its optimizing compiler. A handshake was first given 10 s. At that limit nodes would have given up and dialled again without end, so it now has 30 s.
A witness listened 1.5 s after its launch, and its folder held 5 MiB.

## Filling a witness

An empty witness is harmless: it grants nothing. A witness that is *filled* with a blank table confirms any disk. So `up` and `start` revive a process whatever its folder holds, and only one step fills it.
For a local cluster a file says that this step is due. It is written before the description first names witnesses, and deleted before any node starts.

`witness import` first had the order of the design: load, then retire the folder. A crash between the two leaves a folder that could fill other witnesses months later, which would confirm snapshots from the day of the upgrade.
So it retires first, and notes the names of the three empty witnesses. A repeat goes on only with those, and a witness that has lost its folder has another name.

The folder does not hold the cluster's retention time or zones, which a node on an empty folder takes from the witnesses. After an import it asks a peer that has the witnesses' founding id.

A local cluster that had set `witness none`, or has lost the folder, gets an empty witness and waits for `witness reset`. To import nothing would trust a cold snapshot of all its disks, which 0.2.0 did not.
