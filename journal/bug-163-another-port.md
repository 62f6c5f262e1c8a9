# B163. A local cluster did not resume on another port

**How it showed.** After `down`, `up --port` with a new port left every shard unavailable, though `docs/running.md` allows it. An independent test of the operator's tools found it.

**Cause.** [B24's fix](bug-24-replaced-processes.md) made the peer address part of a replica's place, so all nodes looked like clones.

**Fix.** The port is left out of the place if the host is a loopback address. No other machine can take part in such a cluster.

**Test.** `MovedPeerTest.aLocalClusterResumesOnAnotherPort`.

**Cost.** A clone of a whole disk that runs on the same machine, at the same loopback host and another port, passes for the original. Copied files are noticed as before.

**Review.** An independent test changed the port twice on a cluster that had grown and been recovered, and found no fault.
