# B382: `witness FOLDER` revived nodes that had been given up

**Found by** an independent test. Two given-up nodes had lost the share, and refused all requests. An operator named another witness for them, and they confirmed writes that were gone.

**Cause.** A new witness knows of no recovery, so it gives a lease. The verb thus took the operator's word that none had been run, without asking for it.

**Fix.** A node that has no lease refuses to ask the directory for another witness (`WitnessChangeGuard`), and names `resume`, which is that word. It answers `pending` for 3 s first, since a lease may be on its way.
`recover` adds the word `RECOVERING`: its survivors have just begun a generation, and may have no lease until the witness is named.

The first fix was in the verb, so a raw `PIECEWISE CHANGE` passed. The directory's `ChangeValidator` cannot have it, because a lease belongs to a process and its clock, and no machine knows of it.

**Cost.** If the share and a node are lost together, `resume` must come before `witness`.

**Test.** `LeaseTest.theLossOfTheShareStopsNothingAndThatOfANodeTooWaitsForResume`.
