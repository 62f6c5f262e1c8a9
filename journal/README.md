# The journal

One file for each key decision: the problem, the options with their numbers, and what we guessed wrong. Many figures were taken
on a busy machine, and say so. [first-version.md](first-version.md) has the ones that were not.

| | |
|---|---|
| The checker | [What a step is](one-step-semantics.md) · [Copying machines](copying-machines.md) · [Storing states](state-storage.md) · [Checking the checker](checking-the-checker.md) · [Code that we did not write](re-execution.md) · [Live clusters](conformance.md) · [Drawing a trace](pages.md) |
| Finding bugs fast | [The pieces against the whole](campaign.md) · [The search](search.md) · [What makes it find more](search-odds.md) · [One explanation](one-explanation.md) · [Stalls](stalls.md) · [Proving the planted bugs](catalogue.md) · [Bugs that nobody chose](mutants.md) |
| Keeping models honest, and waits short | [Whose fault is it?](drift.md) · [Remembered verdicts](remembered-verdicts.md) |
| The store's shape | [A strict stack](layers.md) · [The plan and its controls](proof-plan.md) |
| Replication | [Its parts](replication-design.md) · [Suspects](suspects.md) · [Two processes with one id](duplicate-ids.md) · [The third replica](understudy.md) · [What a fault costs](failover.md) · [Its checks](replication-checks.md) |
| The table | [Its model](table-model.md) · [Copying in place](table-copies.md) |
| Commit | [A shard's contract](shard-contract.md) · [Forgetting](forgetting.md) · [Deadlines and wrong clocks](deadlines.md) · [Stale stamps](stale-stamps.md) · [Hot keys](hot-keys.md) · [Held answers](held-answers.md) · [The coordinator](coordinator.md) · [Backlogs](backlogs.md) · [Overload](overload.md) · [Draining a backlog](draining.md) · [Admission control](admission.md), which supersedes those two · [Who gathers the votes](gathering.md) · [Large values](large-values.md) |
| Placement | [The directory and its hosts](placement.md) · [Handing slots over](hand-over.md) · [Former replicas](former-replicas.md) · [Forced recovery](forced-recovery.md), which supersedes [vouching for a disk](vouching.md) · [Reconciling the shards](reconciliation.md) · [Removing a node](removing-nodes.md) · [Repairs that cannot end](stalled-repairs.md) · [Its bugs](bugs-placement.md) |
| The front door | [A connection](connection.md) · [Pipelines](pipelining.md) |
| The runtime | [Threads and links](runtime-threads.md) · [The shared log](shared-log.md) · [RocksDB](table-storage.md) · [A write-back table](write-back.md) · [Loading](loading.md) · [The codec](codec.md) · [Type numbers and versions](type-numbers.md) · [Founding](founding.md) · [The id of a founding](founding-id.md) · [Peer names](peer-names.md) |
| Faults and bad input | [Damaged disks](damage.md) · [What status may call healthy](status.md) · [Followers that lag](laggards.md) · [Budgets in bytes](byte-budgets.md) · [Hostile peers](hostile-peers.md) · [Fuzzing](fuzzing.md) |
| Speed | [Rounds, spaced syncs and the latest figures](rounds.md) · [One core](one-core.md) · [Resends](resends.md) · [Beats and stages](beats.md) · [The figures](speed.md), and [earlier ones](speed-earlier.md) · [An hour](hour.md) · [A fair Ignite](ignite.md) |
| From outside | [The load generator](load-generator.md) · [Real processes](cluster-tests.md) · [The promises](promises-check.md) · [The audit](audit.md) · [Faults that it lacked](audit-new-faults.md) · [Every audit](audit-runs.md) · [An independent review](review.md) · [Changed tests](changed-tests.md) |
| Bugs found, missed and planted | [Replication](bugs-replication.md) · [Table](bugs-table.md) · [Participant](bugs-participant.md) · [Coordinator](bugs-coordinator.md) · [Connection](bugs-connection.md) · [Runtime](bugs-runtime.md) |
