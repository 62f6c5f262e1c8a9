# Looking a peer's name up again

**Problem.** A peer's host name was resolved once, at the start. An independent review argued that a machine which is replaced under the same name stays out of
reach of every node that it does not dial itself. We reproduced it with two nodes and a hosts file for each: the coordinator still answered `-TRYAGAIN` after 50 s.

| Option | Verdict |
|---|---|
| Give Netty the unresolved name at each dial | Its default resolver blocks the network thread, so a slow name server would stop every heartbeat |
| Netty's own DNS client | It is another dependency, and bypasses the system's name service |
| Look every name up periodically | Every node would ask about every other, for ever |
| **Look a name up on another thread when a connection or a dial fails** | Chosen, at most twice a second for each peer. If the lookup fails, the last address stays in use |

The JVM remembers an answer for 30 s and a failure for 10 s, so `node` sets both to 1 s. The same experiment now reads its key 0.06 s after the
replaced node listens for clients. `PeerNameTest` keeps it.

**Why the checker and the audit missed it.** The checker's nodes are numbers, with no addresses. Local clusters have numeric addresses that never change.
