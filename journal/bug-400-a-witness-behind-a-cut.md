# B400: `witness FOLDER` revived originals that had no lease

**Found by** an independent test of the fix of [B396](bug-396-a-new-witness-revives-originals.md).

**How it showed.** As there, but the node that knew of the clones was cut off from the originals. So they had no lease, and no report. The verb exited with 0, and the clones' write was gone.

**Cause.** When each node came to refuse that change without a lease of its own, the verb's test of all nodes was deleted as a duplicate. But the verb asks one node after another, and some had leases.

**Fix.** That test is back. Since [B399](bug-399-a-restart-silences-a-report.md), the new witness also gets the starts that any running node has seen.

**Cost.** `resume` must come first while any node that answers has no lease.

**Test.** `LeaseTest.noOtherWitnessIsNamedWhileAnyNodeLacksALease`.
