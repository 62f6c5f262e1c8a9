# B84. A stranger passes a handshake on to a node that restarts

**State: open.** An independent review found it in [the fix for B5](bug-05-open-doors.md). The peer port is still open to a local stranger, at each restart of a node.

**How it shows.** While a node is down, a stranger listens at its peer port, accepts a dial from another node, and gives the port up again. He repeats that twice a second. When the
node is back, he connects to it and passes the four frames of the handshake between the two. Both ends now take him for a peer, and he may say what he likes. He needs no secret, no
privilege and no access to other people's traffic, only a process on the node's machine. It worked at the first restart in four runs of four. By reading, the same works at
the old address of a node that has moved, for as long as some node still dials it.

**Cause.** A proof is tied to the two challenges and the listener's id, but not to the connection, and no later frame is signed.

**The test.** `known-issues/run B84` runs [handshake-is-relayed.py](../known-issues/scripts/handshake-is-relayed.py), which is expected to fail. It stops once his own hello is answered.

**The fixes left to try.** None was built.

| Fix | Its price |
|---|---|
| Sign both socket addresses in each proof | Small and complete, but no proxy or address translation could stand between peers |
| Sign every later frame, with a counter, under a key drawn from the two challenges | A hash of all traffic. He could no longer speak, but could still read what he passes on |
| The listener says how long it has listened, and the dialler refuses one that is younger than its dial | It does not cover a node that has moved, and an honest dial just after a start would fail once |
