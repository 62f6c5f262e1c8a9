# B382: `witness FOLDER` revived nodes that had been given up

**Found by** an independent test. Two given-up nodes had lost the share, and refused all requests. An operator named another witness for them, and they confirmed writes that were gone.

**Cause.** A new witness knows of no recovery, so it gives a lease. The verb thus took the operator's word that none had been run, without asking for it.

**Fix.** It refuses while a node has no lease, and names `resume`, which is that word.

**A failed attempt.** The guard was moved into the node that asks the directory, so that the subcommand's internal request, which takes the cluster's secret, would be refused too. Two independent tests then lost writes. With the present path, the reservation founds a witness in the empty mount point before any change is asked for. And a node that has a lease passed the change on for nodes that had none. The guard needs every node's report, before the first step, so it is in the subcommand again.

**Cost.** If the share and a node are lost together, `resume` must come before `witness`.

**Test.** `LeaseTest.theLossOfTheShareStopsNothingAndThatOfANodeTooWaitsForResume`.
