# B382: `witness FOLDER` revived nodes that had been given up

**Found by** an independent test. Two given-up nodes had lost the share, and refused all requests. An operator named another witness for them, and they confirmed writes that were gone.

**Cause.** A new witness knows of no recovery, so it gives a lease. The verb thus took the operator's word that none had been run, without asking for it.

**Fix.** It refuses while a node has no lease, and names `resume`, which is that word.

**Cost.** If the share and a node are lost together, `resume` must come before `witness`.

**Test.** `LeaseTest.theLossOfTheShareStopsNothingAndThatOfANodeTooWaitsForResume`.
