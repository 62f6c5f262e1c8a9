# B5: anybody could end the cluster, or read its data

**How it showed.** `PIECEWISE CHANGE 1 LOST 0 1 2`, from any data client, removed healthy nodes for good. A stranger who knew only a peer address was told the cluster's
identity, was accepted with it, and erased a shard with one message to each node, or poisoned its log. Under the usual umask every local user could read the data folders.

**Cause.** Nothing was authenticated. The only thing that a peer had to know was given to whoever asked.

**Fix.** A cluster has one [secret](../docs/running.md#the-secret).

- Every peer connection, an inquiry's too, begins with `Handshake`: two challenges and two proofs. A proof is an HMAC of both challenges, the prover's side and the
  listener's id. So it cannot be replayed, reflected, or passed on to another node by someone who has taken a dead node's port. The listener signs nothing for a stranger.
- The front door refuses every `PIECEWISE` command before `AUTH operator TOKEN`, apart from a list of three that only look. So a new command is closed unless someone
  opens it. A node that is full applies the same rule to the one request that it still takes.
- The interfaces of tenants, landlords and log owners are local, and a host's name has at most 255 bytes.
- Folders are made with mode 0700, and the secret, the description and the logs with 0600. A folder that already holds something keeps its mode, since it may be `/tmp`; what is made in it is private.

**Tests.** `HandshakeTest` forges a proof in four ways, as dialler and as listener, against a node and against one that is not founded yet. `FrontDoorTest` and `SecretTest` cover
`AUTH`, the verbs and the permissions, and `AbsurdPeerTest` the local interfaces. The fuzz target `handshakes` is new.
Each of the four fails once the check of the proof, the operator's check and a local interface are taken out again.
`LinkTest`, `HostilePeersTest`, `AbsurdPeerTest` and the target `frames` now play a peer that has the secret, so that they reach what they reached before.
Two cases of `FrontDoorTest` ask `PIECEWISE node` in place of `PIECEWISE x`.

**Cost.** The peer format is now 3, and a connection takes four round trips in place of two. A dial is given up after about a second, so peers that are more than
250 ms apart need a longer `--suspect-after`. Messages cost what they did. `node`, and changes by `--connect`, need a secret file.

**What it does not stop.** Frames after the handshake are neither signed nor encrypted, and the operator's token is constant. Whoever can read or alter traffic
can still do harm. A peer that has the secret is believed.

**Rejected.** Checking source addresses: any local user can bind 127.0.1.x. Signing the socket addresses in a proof was rejected too, since it breaks address translation, but [B84](bug-84-relayed-handshake.md) needed it.

**Review.** The script of the peer port speaks the old format, so an independent review wrote a stranger for the new one. With the secret he was greeted. With a wrong secret, a
replayed or empty proof, the operator's token as key or as proof, or another listener's id, he was not, and 3,000 connections of garbage did no harm. `MULTI`, `HELLO … AUTH`,
`AUTH default` and lower case opened no command. It found two faults. A handshake can be passed on to the very node that was dialled, which is [B84](bug-84-relayed-handshake.md).
And `node --found --load` left an empty folder that it was given open to others, though not the stores in it. That is fixed, and
`SecretTest.anEmptyFolderIsClosedToOthersBeforeKeysAreLoadedIntoIt` fails without the fix.

A second review read that fix, and found no fault: a folder that is refused keeps its permissions.
