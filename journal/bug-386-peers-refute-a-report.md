# B386: without a witness, a round trip refuted a peer's report of a clone

**Found by** an independent test of the fix of [B368](bug-368-originals-wake-before-the-share.md). Clones took over under a witness, and `witness none` was run later. The originals woke, and a peer told them of their clones. Half a second later they had leases, and overwrote the third replica.

**Cause.** Without a witness, a round trip with all peers stood for a read of it, and so ended both kinds of doubt. I had assumed that such a cluster has no clones without an operator, but they may be from before.

**Fix.** It ends only the doubt after a pause. Likewise a witness that the cluster has left for none no longer counts as read.

**Cost.** A process that a peer contradicts waits for a restart there, as `status` says.

**Tests.** The cases marked B386 in `NodeLeaseTest` and `WitnessPollerTest`.
