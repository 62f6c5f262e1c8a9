# B396: `witness FOLDER` revived originals that clones had replaced

**Found by** following a lead from an independent test of the fix of [B386](bug-386-peers-refute-a-report.md).

**How it showed.** Two of a shard's nodes and the directory lost the share. Clones of the two confirmed a write with the third node, which then told the originals of them. They stopped answering. An operator named another witness, all became healthy, and the write was gone.

**Cause.** A read of the witness refutes a peer's report. But a new witness has only what the directory knows, and this directory had never heard of the clones. The refusal of [B382](bug-382-witness-revives-the-given-up.md) covered silent peers and pauses, and not such a report.

**Fix.** The verb refuses while any process is replaced or contradicted, and says to bring the witness back, or to empty their folders. If the peer that knows is silent, the others have no lease, and the verb already demands `resume`.

**What failed.** At first it advised a restart, on the guess that the third node's log would win. It did not, which is [B399](bug-399-a-restart-silences-a-report.md).

**Cost.** That step must come before `witness`.

**Test.** `LeaseTest.aPeerTellsOriginalsWithoutTheShareThatTheyWereReplaced`.
