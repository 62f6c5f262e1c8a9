# B2064: `status` calls a zone dispensable that is not

**Found by** an independent test. With one of three nodes dead, `status` said of another zone that "its loss would stop no shard". Its loss then stopped 4 of 4.

**Cause.** It counted where the replicas are placed, and not which of them can vote.

**Fix.** `Status.needsZone` counts the votes outside the zone by the rule that judges a shard's health: a replica that is down, copying, unproven or cut off has none. A shard that has stopped already counts for each of its zones.
Witnesses have no zone in the description, so the line does not speak of them.

A second independent test cut the link between two of three nodes (B2158). The third was their only relay, yet its zone was dispensable, and `--safe-to-stop` agreed. Votes now count together only if they would still reach each other, and the only relay is not safe to stop.

**Test.** `ZoneLossTest`, without processes.
