# B2013: `NODES` kept the addresses of the founding

**Found by** an independent test. After `down` and `up --port`, `NODES` listed the old ports for good. A Java client with one seed could not fail over.

**Cause.** A node's topology has the founders as they were described at the founding. The directory stores no such entries, and takes them from its leader's present description. So it saw no change, and logged none.

**Fix.** A heartbeat says whether its node's own founding entry is out of date, and the directory then logs the address. That also tells nodes that have joined. `NodeList` answers `NODES`, and takes a founding entry from the description, as `status` does, so a founder that is down is listed right too.
A node that is cut off from all others now lists none, since its list may be stale (B2018).

An independent test then showed a node that had never moved listing two dead addresses for good (B2156). Its description was stale in most nodes, which is also how a node of a copy looks that has kept its address. A copy serves nothing, so such a node now believes the topology once it serves.

**Other ways.** Storing the founders in the directory's table would not mend the folders that exist, whose nodes already disagree with the description. Logging every founder at its first heartbeat costs each new cluster a change for each node.

**Cost.** One field in the heartbeat, and one change of the topology for each founder that moves.

**Tests.** `MovedFounderTest`, `NodeAgentTest.aHostReportsThatItsFoundingEntryIsOutOfDate` and `NodeListTest`.
