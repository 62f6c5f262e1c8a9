# The journal

One file for each key decision: the problem, the options with their numbers, and what we guessed wrong. An entry describes the code of its day, often with [older class names](renames.tsv).
[The manual](../README.md#the-pages) describes today's. Many figures were taken on a busy machine, and say so.

## The checker

| Entry | Conclusion | Superseded by |
|---|---|---|
| [What a step is](one-step-semantics.md) | Outputs belong to machines, the network is outside the model, and progress means that a way out exists | |
| [Copying machines](copying-machines.md) | Machines are copied and compared field by field, so users write no such code. Its scan of bytecode has gone | [nondeterminism-at-run-time](nondeterminism-at-run-time.md), in part |
| [Storing states](state-storage.md) | Numbered states, stored whole, give twice SPIN's rate on TwoPhase | |
| [One explanation](one-explanation.md) | A deep run needs only one run of the model, which makes refinement nearly as cheap as safety | |
| [A cheaper step](checker-speed.md) | Steps are 1.4 to 1.7 times as fast, which misses the target, and cost the same at any size | |
| [Nondeterminism at run time](nondeterminism-at-run-time.md) | An agent that watches real values replaces the analysis of bytecode | |
| [A second JVM](second-jvm.md) | One more JVM replays each violation, and a sample of each pass | |
| [The same runs for a seed](same-runs.md) | Campaigns in waves make a search independent of its threads | |
| [Checking the checker](checking-the-checker.md) | A naive enumerator and a reading found 14 mistakes, half of them false passes | |
| [Code that we did not write](re-execution.md) | Libraries are run afresh for each schedule, which found seven bugs in MicroRaft | |
| [Live clusters](conformance.md) | Recordings are followed with an untrusted guide, since a search is far too slow | |
| [Whose fault is it?](drift.md) | A failure is tried again on real neighbours, one layer at a time. Its rule for blame has changed | [readable-reports](readable-reports.md), in part |
| [Readable reports](readable-reports.md) | Evidence is derived from the run, and a model is blamed only if it alone has changed | |
| [Drawing a trace](pages.md) | The page comes from a replay. Drawing the stored traces showed that most had gone stale | |
| [Remembered verdicts](remembered-verdicts.md) | A pass is keyed by every class that its suite names | |
| [Stored traces](stored-traces.md) | Steps match by the fields that both sides have, so traces outlive new fields | |
| [Comparing static state](comparing-static-state.md) | The checker compares the fields, and not the ways to them | |
| [One configuration](one-configuration.md) | A test holds the checks' settings to a node's. Four switches are gone and twelve are listed; the first run found B690 | |
| [A gate for an edit](gate-for-an-edit.md) | It runs the checks that executed a changed method. What earns a pass, and ten harmless edits | |
| [One simulator](simulator.md) | Whole nodes in virtual time, and its costs against 768 real machines | |
| [What another team needs](adopters.md) | The gate is a module and a Maven plugin, ordered links are a class, and messages without a rule are read from bytecode | |

## Finding bugs

| Entry | Conclusion | Superseded by |
|---|---|---|
| [The search](search.md) | Checks take turns. Larger budgets and late copies paid, and restarts did not. Its figures are old | [campaign](campaign.md), in part |
| [What makes it find more](search-odds.md) | Tuning weights gained nothing. Old answers at the right moment did | |
| [Stalls](stalls.md) | A check may promise a number of steps, which turns a livelock into a violation | |
| [Step rules](step-rules.md) | Objecting at the wrong step finds deep bugs sooner. The checks take 88% of branches | |
| [Aiming at the edit](aiming.md) | The gate gives its time to the changed lines, and its pass may be a partial sample | |
| [Proving the planted bugs](catalogue.md) | A short schedule shows that a patch is a bug. Not all have one | |
| [The pieces against the whole](campaign.md) | The pieces find more, and are no quicker | |
| [A find against size](curve.md) | Against 256 shards the pieces save 2.6 times the CPU, where the goal was 100 | |
| [Bugs that nobody chose](mutants.md) | The checks kill 73% of random mutants. Survivors ran, and no promise objected | |

## The store's shape

| Entry | Conclusion | Superseded by |
|---|---|---|
| [A strict stack](layers.md) | Only the leader evaluates, and the log carries blind rows, so each layer sees one model | |
| [The plan and its controls](proof-plan.md) | Five refinements add up to the store's promises, on assumed drivers | |
| [The plan runs a node's protocol](plan-runs-the-nodes-protocol.md) | Checks had built machines otherwise than nodes did. Both now use one blueprint | |
| [Names and modules](names-and-modules.md) | 497 classes got the field's names, and a node loads no test code | |

## Replication and the table

| Entry | Conclusion | Superseded by |
|---|---|---|
| [The log's parts](replication-design.md) | The contract hides terms, and elections rest on suspicion of nodes | |
| [Suspects](suspects.md) | A quorum is a trusted majority, or everyone. It needed a fence after all | [duplicate-ids](duplicate-ids.md), in part |
| [Two processes with one id](duplicate-ids.md) | The log records which incarnation counts, and fences the others | |
| [The third replica](understudy.md) | It gets entries every 10 ms. That saves a quarter of the messages, and no CPU that showed | |
| [Followers that lag](laggards.md) | The logs kept for them share one budget for the node | |
| [Budgets in bytes](byte-budgets.md) | Replay, unsaved commands and copies are bounded in bytes, since counts ran nodes out of heap | |
| [What a fault costs](failover.md) | The election is the least of it, and the victim's return the most | |
| [A node that returns](replay-under-load.md) | It replays its log in short steps, and lets clients in afterwards | |
| [What the log's checks find](replication-checks.md) | Suspects hide missing syncs, so invariants must look at the disks | |
| [The table's model](table-model.md) | It needs no history, since a leader confirms its reign before its first read | |
| [Copying in place](table-copies.md) | Blind commands let a live table be copied with no staging area | |
| [Ingested copies](ingested-copies.md) | Repairs and moves are read in the background and ingested as table files. Why splits are not | |

## Commit

| Entry | Conclusion | Superseded by |
|---|---|---|
| [A shard's contract](shard-contract.md) | The log keeps votes and not outcomes, and a decline holds its keys | |
| [The coordinator](coordinator.md) | It has one timer, and believes only a leader that names itself. Its timeouts have changed | [request-deadlines](request-deadlines.md), in part |
| [Who gathers the votes](gathering.md) | The node that takes the request. Coordinating beside a leader cost a round trip, and saved little | [delegates](delegates.md), in part |
| [Forgetting](forgetting.md) | Shard 0 asks for all, so votes can go within seconds | |
| [Stale stamps](stale-stamps.md) | A coordinator checks its stamp before its first write after a silence | |
| [Deadlines and wrong clocks](deadlines.md) | `-EXPIRED` rests on a logged bound, and on a majority of clocks | |
| [Dated ids](dated-ids.md) | Only an id that holds its deadline is forgotten, so no resend pays twice | |
| [Hot keys](hot-keys.md) | Escrow is not enough: credits must stand back so that debits can be declined | [floors](floors.md), [lock-lanes](lock-lanes.md), in part |
| [Held answers](held-answers.md) | Reads hold back the replies to votes, and not the votes, which halves the p99 or better | |
| [Debits at a floor](floors.md) | A debit that lacks money waits before its attempt begins, and holds nothing | |
| [Locks with lanes](lock-lanes.md) | Nothing scans a queue, and wounds nearly vanish. Floors were not what prolonged a stall | |
| [Reads without locks](snapshot-reads.md) | Reads across shards compare versions, and lock only if keys keep changing | |
| [Mixed traffic](mixed-traffic.md) | Writers and wide reads no longer starve the adds on a hot key, but do not get all that they ask for | |
| [Large values](large-values.md) | A value above 1 KiB has its own row, and work on it is paced | |
| [Thin rows](thin-rows.md) | One row for a vote, and packs of committed votes, so that nothing short-lived reaches RocksDB | |
| [One sync for several leaders](one-sync-for-two-leaders.md) | An idle log on a slow disk waits up to 1 ms, and what that does not cure | |
| [An account's history](history.md) | Ids that number the lines, a count in place of a lock, and backups that work late lines out again | |
| [Holds and keys that end by themselves](expiry.md) | Who ends a key, by which clock, and a million at once | |
| [Combined writes](combined-writes.md) | Plain writes of the same keys share a commit | |
| [What bounds the wait at a short account](one-place-for-a-debit.md) | An id has one place, a coordinator calls its wait off, and nothing passes a drain | |

## Overload

| Entry | Conclusion | Superseded by |
|---|---|---|
| [The first backlogs](backlogs.md) | Merged reads and refused waiters made a hiccup feed itself | [windows](windows.md) |
| [Resends](resends.md) | A second claim of an id is refused at once, and then looks the id up | |
| [The first gate](overload.md) | A window in each coordinator kept 58 to 87% of the peak | [windows](windows.md) |
| [Draining a backlog](draining.md) | Windows that move with each answer drain a stall, in virtual time | [windows](windows.md) |
| [Admission control](admission.md) | Shedding at the socket ended the collapse after a pause | [windows](windows.md) |
| [Windows and shedding](windows.md) | Windows are sized by time, and only clients that send copies are shed. Fixed sizes lost | [refusals](refusals.md), in part |
| [Keeping the commits](refusals.md) | Bounded refusals and a wider window keep 72% of the peak against stubborn clients, where it was 35% | |
| [Credit](credit.md) | Credit from the leaders' queues passed every test and simulation, and collapsed on real processes where the windows hold. It was taken out | |
| [Clients' copies](copies.md) | Nine cures on real processes. None has the p99 back within 3 s of a pause at the peak | |
| [Delegates](delegates.md) | In a large cluster, a few nodes coordinate for a hot shard, so that its messages share packets | |
| [Stalls that feed themselves](stalls.md) | Slow syncs, the time to an outcome, and requests that give way to later replies | |
| [Reads behind a lost shard](reads-behind-a-lost-shard.md) | Why a hot key on a sound shard cannot be read while another is out. Not cured | |
| [A budget of rate times time for shed clients](shed-budget.md) | It won on three nodes and lost on twelve, so it is not in the product | |

## Placement

| Entry | Conclusion | Superseded by |
|---|---|---|
| [The directory and its hosts](placement.md) | The directory publishes a state, and a node erases only on fresh news | |
| [Handing slots over](hand-over.md) | One write ends a split, and the child recovers as any new leader does | |
| [Repairs that cannot end](stalled-repairs.md) | Moves of shards without a leader do not count towards the limits | |
| [Removing a node](removing-nodes.md) | Removal is a last role in the topology, so an id is never used again | |
| [Zones](zones.md) | The founding layout is part of the cluster's identity, so zones can change later | |
| [Slow nodes and hot shards](slow-nodes-and-hot-shards.md) | Slowness is measured apart from queues, and a hot lead counts as several | [health](leads-follow-health.md), in part |
| [Leads follow health](leads-follow-health.md) | One measure that does not grow with load. Each node judges itself, and each group moves its own lead. Copysets on a ring | |

## Old disks and recovery

| Entry | Conclusion | Superseded by |
|---|---|---|
| [Founding](founding.md) | It is a step of its own, so an empty disk never founds a group | |
| [The id of a founding](founding-id.md) | A random id keeps two clusters from one description apart | |
| [A folder of an earlier founding](earlier-founding.md) | The machine remembers its latest founding | [witness-quorum](witness-quorum.md) |
| [Damaged disks](damage.md) | Machines see damage only as a crash and an empty disk. To give up a whole store was wrong | [B1](bug-01-damage-costs-one-replica.md), in part |
| [Former replicas](former-replicas.md) | A restarted replica counts only once a recent topology lists it. Its proof of recency has changed | [disk-marks](disk-marks.md), in part |
| [Disk marks](disk-marks.md) | A record outside the disks tells a snapshot from a power cut | |
| [The witness's files](witness-files.md) | Each record is a new file, and an empty folder is no witness | [witness-quorum](witness-quorum.md) |
| [Local restarts](local-restarts.md) | A restart waits only for its own shard, and not for a member that has long been silent | |
| [Vouching for a disk](vouching.md) | `--accept-risk` called the roll first | [forced-recovery](forced-recovery.md) |
| [Forced recovery](forced-recovery.md) | A forced log begins far above the old one, so every other disk is merely behind | |
| [Reconciling the shards](reconciliation.md) | Lost splits are repeated, and an orphaned attempt is aborted unless its id proves a commit | |
| [Uncertain outcomes](uncertain-outcomes.md) | Each id that `recover` lists is marked before its shard serves | |
| [Generations](generations.md) | Each recovery names its history, and peers of different ones do not talk | |
| [An attack on the witness](attack-on-the-witness.md) | Operators' accidents on real processes found five serious faults, and B206 to B208 | |
| [Three witness processes, and no other lease](witness-quorum.md) | Eras, drills and changes of the set; what the check found; the proofs of the limits | |
| [The witness as a process](witness-process.md) | Its transport, its storage, and the one step that fills it | |
| [A node under three witnesses](a-node-under-three-witnesses.md) | Where the lease is tested, when an old disk first marks, and what placement, founding and `recover` keep | |
| [The fence](id-fence.md) | An id that `recover` cannot show to be whole is uncertain, and the history ages by generation | |
| [Proved starts](proved-starts.md) | What proves a disk, what a replica keeps, and why B410 stays | |

## The front door

| Entry | Conclusion | Superseded by |
|---|---|---|
| [A connection](connection.md) | `MSETNX` guesses, a failed `WATCH` refuses its `EXEC`, and the protocol was changed to suit its model | |
| [Pipelines](pipelining.md) | Merging everything collapsed under load, so merging is limited | [merged-pipelines](merged-pipelines.md), in part |
| [Merging across shards again](merged-pipelines.md) | Plain writes share a commit if their shards have just shown a quorum | |
| [Answering within 2 s](request-deadlines.md) | A node answers before a stock client resends | |
| [Receipts](receipts.md) | The id's claim follows the votes that read, and stores their values | |
| [Statements and renames](statements.md) | An index gives a hash tag's keys in order, and a rename commits on versions | |
| [Backups](backup.md) | Live pages and a change log let the reader find a consistent cut, with no lock | |
| [The feed](feed.md) | Shards log changes only while someone has lately read, and know no reader | |
| [Guarded keys](guarded-keys.md) | Only a `TXN` may write them, since no guess at a library can stop its resends | |

## The runtime and storage

| Entry | Conclusion | Superseded by |
|---|---|---|
| [Threads and links](runtime-threads.md) | Threads run machines in turns. One network thread served them all | [loops-own-links](loops-own-links.md), in part |
| [One core](one-core.md) | Cache misses were the cost, so only bytes cross threads | |
| [Beats and stages](beats.md) | Pacing the network thread helped, and other collectors and lingering writes did not | [rounds](rounds.md) |
| [Rounds and spaced syncs](rounds.md) | They shortened waits, and hardly changed a commit's CPU | [loops-own-links](loops-own-links.md), in part |
| [Loops that own their links](loops-own-links.md) | Each loop has its own sockets, which cut a commit's CPU by a sixth | [workers](workers.md), in part |
| [Workers](workers.md) | A loaded loop lends its shards to other threads and keeps the sockets. That buys latency with CPU | |
| [JVM options and the warm-up](jvm-options.md) | The compiler may not bet on branches. That costs CPU, and spares a first stall | |
| [Code that has never run](cold-code.md) | A wider warm-up removed four fifths of the deoptimizations at a first fault | |
| [The participant's steps](participant-steps.md) | Fewer lookups and objects gained a little, and the profile is flat | |
| [The shared log](shared-log.md) | All of a node's replicas share one file and one sync, and a torn tail is told from damage | |
| [RocksDB](table-storage.md) | It runs without a write-ahead log, and with universal compaction | [write-back](write-back.md), in part |
| [A write-back table](write-back.md) | One for each replica halves storage's CPU, and a column family for each saves the bytes | |
| [A cheaper log, codec and table](cheaper-storage.md) | Log dependencies without rows gained 11%, and a Bloom filter spares reads of new keys | |
| [A row cache](row-cache.md) | A cache that a scan fills removes most reads of RocksDB. Storage's cost was not halved | |
| [Loading](loading.md) | Keys are loaded as part of the founding, which needs no new protocol | |
| [The codec](codec.md) | The wire format is that of Protocol Buffers, with the schema derived from records | |
| [Type numbers](type-numbers.md) | A table numbers the types, so a rename changes no byte | |
| [How a stored record may change](schema-evolution.md) | It may gain an optional last field or retire one, and old folders test that | |
| [The young generation](young-generation.md) | Rarer pauses take the calm p99 under 50 ms | |
| [A log that goes round fewer bytes](log-footprint.md) | Compression and earlier saves end the bursts of slow syncs | |
| [Fewer merges, at different times](even-merges.md) | Each shard has limits of its own | |

## Operating it

| Entry | Conclusion | Superseded by |
|---|---|---|
| [What status may call healthy](status.md) | A hung disk or a late follower makes a shard degraded | |
| [Monitoring](monitoring.md) | A thread watches the node's report, so protocols have no hooks. It costs about 2% | |
| [Stopping on SIGTERM](graceful-stop.md) | Clients are answered first, and then leads are handed over | |
| [Peer names](peer-names.md) | A name is looked up again when a dial fails | |
| [Hostile peers](hostile-peers.md) | Everything that a peer can make a node hold is bounded. Only the secret stops lies | |
| [TLS](tls.md) | Peers prove the secret over the session's key. It cost roughly 41% more CPU at a low rate | |
| [Users](users.md) | They are part of the topology, and a request is judged once, as it is read | |
| [Versions](versions.md) | One rising number in each hello needs no consensus | |
| [Shipping](shipping.md) | An archive that needs only Java, and assumes less of its platform | |
| [Version 3](version-3.md) | The step from 0.2.0 stops all nodes, so nothing is left that serves beside an earlier release | |

## Speed

| Entry | Conclusion | Superseded by |
|---|---|---|
| [The load generator](load-generator.md) | It never waits for the service, and its audit cannot repair a loss | |
| [A fair Ignite](ignite.md) | It gets the same generator, tuning, and an easier task | |
| [The first version](first-version.md) | It held about 4,900 transfers a second | [speed](speed.md) |
| [An earlier comparison](speed-earlier.md) | The ledger held 5,800 a second | [speed](speed.md) |
| [Against the first version and Ignite](speed.md) | It held 5,800 a second, where Ignite held 970, or 7,800 in batches | [against-d98a959a](against-d98a959a.md), in part |
| [An hour](hour.md) | Nothing decayed at 22,000 a second, outside the limits | |
| [A copy takes the witness](copy-takes-the-witness.md) | `recover` refuses to give it another | |
| [Two recoveries at once](two-recoveries-at-once.md) | At most one goes on | |
| [An orderly stop logged a stack trace](stop-logs-a-stack-trace.md) | The peers' listener closes before its loop | |
| [What the fixes cost](cost-of-the-fixes.md) | 19% more CPU, and a much longer p99 | [against-d98a959a](against-d98a959a.md) |
| [What the witness and dated ids cost](cost-of-the-witness.md) | No CPU that showed. The waits settle nothing | |
| [The new commit path against d98a959a](against-d98a959a.md) | It takes half the CPU, but stalls spoil every rate | [towards-40000](towards-40000.md) |
| [Towards 40,000 a second](towards-40000.md) | The stalls were saturation. Workers, new locks and wider windows hold that rate in short steps | [long-runs](long-runs.md), in part |
| [Long runs](long-runs.md) | 30,000 a second held for ten minutes. 40,000 missed the limit in all four runs | |
| [Separate machines](scale.md) | Packets limit one-core machines. One keeps up with the hottest shard's share, outside the limit, and each of 192 carries far less than each of 48 | |
| [Where the time goes at full size](where-the-time-goes.md) | 768 machines found and serve, but hold no rate within the limits. Requests wait behind earlier replies, and machines carry packets | |
| [What the safety work of 0.3.0 costs](cost-of-0.3-safety.md) | The p99 doubled, by a forecast on the directory's loop. With that mended, nothing measurable | |
| [Pinning](pinning.md) | The nodes of a local cluster keep to their share of the cores | |
| [Unloading the loop](unloading-the-loop.md) | Cheaper messages, the order of a turn, and the JVM's options | |
| [Waits for a core](run-queue-stalls.md) | Why real waits are longer than the simulator's, and the cures that were tried | |
| [Warm tables](warm-tables.md) | Filters are stored with their tables, and caches fill before the load. B517, and write stalls | |
| [The bytes that a commit writes](bytes-written.md) | A third of the log's counted bytes were never written. Spare segments, and why dependencies stay as they are | |
| [Where the time goes on one machine](time-on-one-machine.md) | A commit costs 400 µs and the machine is 40% idle, but stalls still break the limits at 40,000 a second | |
| [Holding 40,000 a second](holding-40000.md) | A shorter log ends the bursts of slow syncs, and a smaller budget lost. The target is still missed | |
| [Shorter hops](shorter-hops.md) | Where a transfer waits, hop by hop. Why packs were not built | |
| [Sparse links](sparse-links.md) | A large cluster keeps its links open and suspects later. Why the eightfold timeouts stay | |
| [Datagrams](datagrams.md) | What UDP saves between peers, and what it must not weaken | |
| [Separate machines](full-size.md) | Hundreds of one-core machines, and where their time goes | |
| [What starts a bad second](stall-timeline.md) | Slow syncs and stolen time start the stalls at 40,000 a second, and large merges come with the worst | |

## Testing from outside

| Entry | Conclusion | Superseded by |
|---|---|---|
| [An independent test of credit and proved starts](independent-test-of-credit-and-proved-starts.md) | One wrong answer, in a `MULTI` that reads a history. The changed tests, and which are weaker | |
| [Independent tests since 0.2.0](independent-tests-before-0.3.md) | Each of seven found bugs. It lists the open ones that have no page, and the leads that nobody has tried | |
| [The bugs of 0.2.0](bugs-of-the-last-release.md) | What each of their scripts does on this code | |
| [Tests under stalls](tests-under-stalls.md) | Stalls found wide races, and reading found narrow ones. Tests of time keep their one try | |
| [Tests read for races](tests-read-for-races.md) | The races in the other new and changed tests on real processes | |
| [One queue of tests](test-queue.md) | It cut the suite from 66 minutes to about 15 | [the suite's time](suite-time.md), in part |
| [The suite's time](suite-time.md) | It went to starting nodes. Short tests do without C2 and a touched heap | |
| [Real processes](cluster-tests.md) | Each test leaves the store no help from a healthy replica, and caught a planted bug | |
| [Fuzzing](fuzzing.md) | The wire's parsers held. One fault in the log could have harmed a cluster | |
| [The audit](audit.md) | It judges rounds that share no key. It caught 11 of 36 bugs that were written for the checker | |
| [Faults that it lacked](audit-new-faults.md) | Three defects had escaped since it never brought their situations about | |
| [Every audit](audit-runs.md) | Without a planted bug, none showed a loss or a wrong answer. Some found lesser faults | |
| [The promises](promises-check.md) | Every independent check of the promises, good or bad, with its commit | |
| [Runs that the suite leaves out](runs-outside-the-suite.md) | The whole plan, the long tests, and how often planted bugs are found | |
| [Independent reviews](review.md) | Small requests could kill a node, a forgetful directory could erase a shard, and two verdicts could be wrong | |
| [Changed tests](changed-tests.md) | Each change to a test's assertion, limit or workload, and why | |
| [Bugs in replication](bugs-replication.md) | The checker found a hand-over that blocked elections, and no bug of safety | |
| [Bugs in the table](bugs-table.md) | None was real. Checking it alone saved from nothing to thousands of times the steps | |
| [Bugs in the participant](bugs-participant.md) | The first checks found 26 of 31 planted bugs, and missed two real ones | |
| [Bugs in the coordinator](bugs-coordinator.md) | The checker found a shared name of attempts, and cannot see amounts | |
| [Bugs in the connection](bugs-connection.md) | The checker found none, and a cluster found two faults of speed | |
| [Bugs in placement](bugs-placement.md) | Deep bugs were found only once their rule was stated a step earlier | |
| [Bugs in the runtime](bugs-runtime.md) | An option of RocksDB lost rows. The checker cannot see this layer | |
| [A copy takes the witness](copy-takes-the-witness.md) | `recover` refuses to give it another | |
| [Two recoveries at once](two-recoveries-at-once.md) | At most one goes on | |
| [What the fixes cost](cost-of-the-fixes.md) | Little speed, some availability, and a new cluster version | |
| [A test that was called starved](bug-starved-by-its-own-nodes.md) | The runner lost the CPU time of the nodes that a test had killed | |
| [An independent test of the witnesses](independent-test-of-witnesses.md) | Three faults in the operator's verbs, and none in the lease or the marks | |
| [The tests that changed after 0.2.0](review-of-changed-tests-0.3.md) | An independent reading, with those that became weaker | |
| [Unsteady tests](unsteady-tests.md) | Why a lone write of 7 MiB was refused in a test, and what makes tests on real processes steady | |
| [An independent test of holds and copies](independent-test-of-holds-and-copies.md) | Four ways to lose a hold's money with no fault, and none under faults | |
| [An independent test of cursors, exports and scans](independent-test-of-cursors-and-scans.md) | Two wrong answers, in scans and in the time that `feed` prints | |
| [An independent test of short accounts and scans](independent-test-of-short-accounts-and-scans.md) | No wrong payment. A fix had got scans refused | |
| [An independent test of the checker's constants](independent-test-of-the-checkers-constants.md) | Eight faults, of which four are false passes | |
| [An independent test of the feed's time, and of scans](independent-test-of-the-feeds-time-and-scans.md) | No wrong answer. Scans are refused beside some short holds | |
| [An independent test of tombstones and compression](independent-test-of-tombstones-and-compression.md) | No lost row | |

## Bugs that aimed attacks found

Independent reviews found B1 to B75 at faa236d, and the rest while they attacked the fixes. Some numbers were never used.

| | | State |
|---|---|---|
| B1 | [One flipped bit in each of three shards took all data away](bug-01-damage-costs-one-replica.md) | Fixed |
| B2 | [Old disks took over a shard that was moved back to them](bug-02-shard-moved-back.md) | Fixed |
| B3 | [A table that was ahead of its log was believed](bug-03-table-ahead-of-its-log.md) | Fixed |
| B4 | [Removed nodes served from old disks](bug-04-removed-nodes-return.md) | Fixed |
| B5 | [Anybody could end the cluster, or read its data](bug-05-open-doors.md) | Fixed |
| B6 | [`recover` removed nodes that were alive](bug-06-recover-removes-live-nodes.md) | Fixed |
| B7 | [A resend that moved its deadline ran twice](bug-07-moved-deadline.md) | Fixed, by [dated ids](dated-ids.md) |
| B8 | [A node that woke from a long pause applied a `TXN` again](bug-08-paused-node-runs-twice.md) | Fixed |
| B9 | [A node whose clock was behind answered a committed `TXN` with `-ERR`](bug-09-slow-clock-refuses-a-resend.md) | Fixed |
| B10 | [`--load` from a pipe founded an empty cluster](bug-10-load-from-a-pipe.md) | Fixed |
| B11 | [Under `--time`, checks passed after no step, and plans called samples exhaustive](bug-11-a-pass-without-a-step.md) | Fixed |
| B12 | [`conform` passed entries that it had not judged](bug-12-conform-passed-unjudged-entries.md) | Fixed |
| B13 | [Copies of machines behaved differently from the machines](bug-13-copies-that-behave-differently.md) | Fixed |
| B14 | [Of two checks with one name, the second never ran](bug-14-two-checks-with-one-name.md) | Fixed |
| B15 | [A peer was forgotten while its older connection was open](bug-15-forgotten-peer.md) | Fixed |
| B16 | [A folder from an abandoned history erased live replicas](bug-16-abandoned-history.md) | Fixed by [generations](generations.md), unless the witness goes back too (B243) |
| B17 | [Nodes that were declared lost woke up, and the survivors lost new writes](bug-17-lost-nodes-wake.md) | Fixed |
| B18 | [Writes that were acknowledged during `recover` were lost](bug-18-writes-during-recover.md) | Fixed |
| B19 | [The old disk of a former sole member took over](bug-19-former-sole-member.md) | Fixed |
| B20 | [A table from another cluster was served](bug-20-foreign-stores.md) | Fixed |
| B21 | [The last copy of a shard erased itself](bug-21-last-copy-is-erased.md) | Fixed |
| B22 | [A survivor in the middle of a copy died at each `recover`](bug-22-survivor-in-mid-copy.md) | Fixed |
| B23 | [Copies of running nodes' folders start with half a transaction](bug-23-copies-of-running-nodes.md) | Fixed, but for B243 |
| B24 | [Replaced processes that came back decided differently](bug-24-replaced-processes.md) | Fixed as far as is possible |
| B25 | [Two wrong answers of `EXEC`](bug-25-watches.md) | Fixed |
| B26 | [Former nodes on old disks that are cut off serve old data](bug-26-former-nodes-that-are-cut-off.md) | Fixed |
| B27 | [`recover` does not list all that it leaves half applied](bug-27-recover-does-not-list.md) | Fixed |
| B28 | [The JVM's order of a set decided the verdict](bug-28-set-order.md) | Fixed |
| B29 | [With a large model, a deep search dropped the refinement violations that it met](bug-29-dropped-refinement-violations.md) | Fixed |
| B30 | [An exhaustive search claimed `patience` and `promptly` without checking them](bug-30-patience-was-ignored.md) | Fixed |
| B31 | [The launcher ignored `assert`, so JUnit's traces did not replay](bug-31-assert-statements.md) | Fixed |
| B32 | [A pass was remembered after its input had changed](bug-32-stale-passes.md) | Fixed |
| B33 | [Eight kinds of fault gave no report, or no trace that replays](bug-33-no-report-or-no-replay.md) | Fixed |
| B34 | [`check --time` did not end after a find](bug-34-no-end-after-a-find.md) | Fixed |
| B35 | [`conform` failed a correct store](bug-35-conform-false-alarms.md) | Fixed |
| B36 | [Real bugs were blamed on models, and unchanged code could "confirm" a failure](bug-36-blame.md) | Fixed |
| B37 | [A harmless change was a violation](bug-37-a-harmless-change-was-a-violation.md) | Fixed |
| B38 | [`replay` constructed any class that a file named](bug-38-crafted-excerpt.md) | Fixed |
| B39 | [A shard that led but could not commit stopped the healthy ones](bug-39-leader-that-cannot-commit.md) | Fixed |
| B40 | [While one shard was out, votes filled the disks of the healthy nodes](bug-40-votes-fill-disks.md) | Fixed |
| B41 | [Small requests on large values ran a node out of heap](bug-41-node-memory.md) | Fixed |
| B42 | [200 writers of large values ran a node out of heap](bug-42-large-writers.md) | Fixed |
| B43 | [After a restart of all nodes, one that lagged ran out of heap](bug-43-laggard-runs-out-of-heap.md) | Fixed |
| B44 | [A client that was being shed could never be answered again](bug-44-shed-client-is-never-answered.md) | Fixed |
| B45 | [A restart after `recover` stopped everything](bug-45-restart-after-recover.md) | Fixed |
| B46 | [`recover` waited for ever if tables were lost](bug-46-recover-with-lost-tables.md) | Fixed |
| B47 | [A copy onto a slow disk started again for ever](bug-47-copy-onto-a-slow-disk.md) | Fixed |
| B48 | [A busy shard's lost replica was never repaired](bug-48-busy-shard-is-never-repaired.md) | Fixed |
| B49 | [Keys with one hash made `SCAN` stop a leader, and `FLUSHALL` kill nodes](bug-49-keys-with-one-cursor.md) | Fixed |
| B50 | [A client that half-closed was read past every limit](bug-50-half-close.md) | Fixed |
| B51 | [24 clients in `MULTI` ran a node out of heap](bug-51-multi-queue.md) | Fixed |
| B52 | [Idle clients took the descriptors that the disk needs](bug-52-descriptors.md) | Fixed |
| B53 | [A second passing disk error ended the process](bug-53-second-disk-error.md) | Fixed |
| B54 | [An `MGET` that was refused kept healthy keys locked](bug-54-refused-read-keeps-locks.md) | Fixed |
| B55 | [One wrong clock starved a busy key](bug-55-one-wrong-clock-starves-a-key.md) | Fixed |
| B56 | [A pipeline that was written before it was read hung for ever](bug-56-write-then-read.md) | Fixed |
| B57 | [A bulk load of fresh ids was shed](bug-57-bulk-load-is-shed.md) | Fixed |
| B58 | [A coordinator that is added to the description ends all repairs](bug-58-coordinator-added-to-the-description.md) | Fixed |
| B59 | [A node that had joined went back to its peers' old addresses](bug-59-old-addresses.md) | Fixed |
| B60 | [The first node of a cluster that grew never repaired damage](bug-60-first-node-never-repairs.md) | Fixed |
| B61 | [`down` said "Stopped" while a node ran](bug-61-down-left-nodes-running.md) | Fixed |
| B62 | [A node keeps a route to a child that `recover` rolled back](bug-62-route-to-a-rolled-back-child.md) | Fixed |
| B63 | [`status` gives the wrong cure for a fenced process](bug-63-wrong-cure-for-a-fenced-process.md) | Fixed |
| B64 | [One cut link kept a key locked](bug-64-one-cut-link-locks-a-key.md) | Fixed |
| B65 | [Errors printed no JSON under `--json`](bug-65-errors-without-json.md) | Fixed |
| B66 | [Replies that waited for earlier ones ran a node out of heap](bug-66-held-replies.md) | Fixed |
| B67 | [A split's child without a quorum is hidden, and its parent is never repaired](bug-67-child-without-a-quorum.md) | Fixed |
| B68 | [`recover` never ends if a splitting shard or its child has lost all replicas](bug-68-recover-waits-for-a-split.md) | Fixed |
| B69 | [A node with a hung disk is never replaced](bug-69-bad-disk-is-never-replaced.md) | Fixed |
| B70 | [Recurring elections stop a split, and the forgetting of ids](bug-70-elections-stop-splits.md) | Fixed |
| B71 | [`--found` reported success when its log was not written](bug-71-found-without-a-log.md) | Fixed |
| B72 | [`client_info()` of redis-py failed](bug-72-client-info.md) | Fixed |
| B73 | [Two old deaths turn a restart into a lasting outage](bug-73-two-old-deaths.md) | Fixed |
| B74 | [One spare node that the shards cannot reach stops every repair](bug-74-unreachable-spare.md) | Fixed |
| B75 | [`up --nodes N` took more memory than the machine has](bug-75-more-heap-than-memory.md) | Fixed |
| B76 | [Damage to every node's copy of the topology stops the cluster](bug-76-every-topology-is-damaged.md) | Fixed |
| B84 | [A stranger passes a handshake on to a node that restarts](bug-84-relayed-handshake.md) | Fixed |
| B90 | [A copy sorted its queue before the comparator's fields were there](bug-90-comparator-reads-a-later-field.md) | Fixed |
| B91 | [A copy repaired a queue whose keys had changed in place](bug-91-keys-that-change-in-place.md) | Fixed |
| B92 | [A lookup in a constant set was refused if its key was computed](bug-92-lookups-were-refused.md) | Fixed |
| B94 | [Shards went on reading large values for clients that had gone](bug-94-abandoned-large-reads.md) | Fixed |
| B103 | [A trace could not name the second of two equal messages that behave differently](bug-103-equal-messages-in-a-trace.md) | Fixed |
| B118 | [A copy of a salvaged table made an old log trusted](bug-118-copy-of-a-salvage.md) | Fixed |
| B121 | [A leader that restarted at once could need a whole copy](bug-121-snapshot-after-a-short-silence.md) | Fixed |
| B126 | [Reads across many shards stall a node long after their clients have gone](bug-126-wide-reads-stall-a-node.md) | Fixed |
| B127 | [Large reads stalled a node with one thread long after their clients had gone](bug-127-large-reads-on-one-thread.md) | Fixed |
| B135 | [Old disks served a shard that had gone to nodes which they took for absent](bug-135-absent-nodes-had-no-witness.md) | Fixed |
| B136 | [Each election kept a new node waiting for its share](bug-136-election-delays-a-new-node.md) | Fixed |
| B139 | [A child could cut its first generation short](bug-139-stale-progress-in-a-child.md) | Fixed |
| B140 | [After `recover` had undone a split, a shard committed half of a transaction](bug-140-two-parts-on-one-shard.md) | Fixed |
| B141 | [A split that `recover` repeated committed half of a transaction in doubt](bug-141-a-child-inherits-a-wrong-vote.md) | Fixed |
| B142 | [After some thirty lost answers, votes piled up for the rest of an outage](bug-142-thinning-gives-up.md) | Fixed |
| B145 | [After a power cut, two shards that had just moved waited for each other for good](bug-145-two-moves-wait-for-each-other.md) | Fixed |
| B146 | [Old disks of a shard's members served while its move was ending](bug-146-old-members-elect-in-mid-move.md) | Fixed |
| B147 | [After a restart of all, the questions about citations swamped the nodes](bug-147-questions-swamp-a-restart.md) | Fixed |
| B148 | [A `recover` that had been suspended restarted shards that were long recovered](bug-148-late-orders-of-recover.md) | Fixed |
| B149 | [A backup could not be restored at new addresses](bug-149-restore-at-new-addresses.md) | Fixed |
| B150 | [On a busy machine, a real failure was not confirmed and a model was suspected](bug-150-confirmed-by-the-clock.md) | Fixed |
| B163 | [A local cluster did not resume on another port](bug-163-another-port.md) | Fixed |
| B164 | [A `WATCH` from before `recover` missed a write from after it](bug-164-watch-across-a-recovery.md) | Fixed |
| B165 | [A plain pipeline locked keys of healthy shards while another was down](bug-165-a-pipeline-ties-shards-together.md) | Fixed |
| B166 | [A protocol error could cost the replies before it](bug-166-reset-drops-replies.md) | Fixed |
| B167 | [Clients that watched the same keys again were closed for memory that they did not hold](bug-167-watches-counted-twice.md) | Fixed |
| B168 | [A `TXN` of 16,384 `ADDMIN`s was refused](bug-168-longest-transaction.md) | Fixed |
| B169 | [A backup that was copied over its folder was not restored](bug-169-backup-copied-over-a-folder.md) | Fixed |
| B170 | [A second load in the same folder made the first found a replica that lacked keys](bug-170-two-loads-in-one-folder.md) | Fixed |
| B171 | [While one shard was down, scans of a healthy shard stopped all writes through their node](bug-171-scans-stop-a-node.md) | Fixed |
| B172 | [A `SCAN` with a long pattern got past its cap](bug-172-scan-passes-its-cap.md) | Fixed |
| B173 | [`locate` gave the wrong slot for a key that the locale could not decode](bug-173-locate-in-another-locale.md) | Fixed |
| B174 | [A `DBSIZE` during which `recover` undid a split broke an assertion of the coordinator](bug-174-count-across-a-recovery.md) | Fixed |
| B175 | [A node that joined kept its contact's `--allow-flush` for good](bug-175-inherited-leave-to-flush.md) | Fixed |
| B176 | [Three wrong reports of the verbs](bug-176-wrong-reports-of-verbs.md) | Fixed |
| B177 | [No verb worked once a node had taken a dead node's address](bug-177-two-nodes-at-one-address.md) | Fixed |
| B178 | [With slow syncs no election ever ended](bug-178-slow-syncs-stop-elections.md) | Fixed |
| B179 | [After more than 64 restarts, a quiet shard could not refill a replica](bug-179-forgotten-origins.md) | Fixed |
| B180 | [A member that had missed a move made a quorum with old disks](bug-180-a-member-that-missed-a-move.md) | Fixed |
| B181 | [`check --time` overran by many seconds](bug-181-check-overran-its-time.md) | Fixed |
| B182 | [After wide writes, a node ran out of heap when it restarted](bug-182-citations-are-not-counted.md) | Fixed |
| B183 | [`recover` never ended while a split was open](bug-183-recover-waits-for-an-unborn-child.md) | Fixed |
| B184 | [`recover` erased a split's child, and said nothing](bug-184-recover-erases-a-child.md) | Fixed |
| B185 | [go-redis sends a whole pipeline again after one `-TRYAGAIN`](bug-185-a-client-repeats-a-pipeline.md) | Fixed |
| B186 | [`recover` made lost splits again under other children's ids](bug-186-splits-made-again-with-other-children.md) | Fixed |
| B187 | [After a split, `recover` neither listed a half-applied transfer nor named its slots](bug-187-a-loss-before-a-split.md) | Fixed |
| B188 | [An interrupted `recover` does not say that a child has lost all its keys](bug-188-an-interrupted-recovery-omits-a-loss.md) | Fixed |
| B189 | [Nodes that `recover` had given up woke, and overruled the recovered cluster](bug-189-given-up-nodes-overrule-a-recovery.md) | Fixed by [generations](generations.md) |
| B190 | [After any `recover`, `move` refused every new child](bug-190-move-refuses-drawn-ids.md) | Fixed |
| B191 | [Four verbs told the operator something wrong](bug-191-four-faults-of-the-verbs.md) | Fixed |
| B192 | [A split at a lower slot hid a lost one, and half of all slots never served again](bug-192-a-lower-split-hides-a-lost-one.md) | Fixed |
| B193 | [A new child met the table of a forgotten one, where no recovery had been needed](bug-193-a-forgotten-table-without-a-recovery.md) | Fixed |
| B194 | [Some clients time out and send a write again, which then runs twice](bug-194-clients-time-out-and-resend.md) | Fixed while the reply can arrive |
| B195 | [A client with twenty calls open was shed for the load of others](bug-195-modest-client-is-shed.md) | Fixed |
| B196 | [`conform` blamed a correct shard for a seal that it had stored before the recording](bug-196-stored-seals-in-a-recording.md) | Fixed |
| B197 | [A restart waits for a dead node to which a move had been aimed](bug-197-a-restart-waits-for-a-dead-newcomer.md) | Fixed at version 2, unless two newcomers die after catching up |
| B198 | [Writes to hot keys are refused after half a second, though the work moves](bug-198-hot-keys-are-refused-early.md) | Fixed |
| B199 | [`recover` on a healthy cluster changes the ids of later children](bug-199-a-healthy-recovery-changes-ids.md) | Fixed |
| B200 | [A second founding took the place of a grown cluster, and stopped its members](bug-200-founded-again.md) | Fixed |
| B201 | [`audit` and `bench` ignored the retention time](bug-201-judges-and-retention.md) | Fixed |
| B202, B203 | [A slow disk or frequent elections stopped all repairs](slow-nodes-and-hot-shards.md#repairs) | Fixed |
| B204 | [One dead node stopped shards that had no replica on it](local-restarts.md) | Fixed |
| B205 | [A node that was short of CPU time kept its leads](slow-nodes-and-hot-shards.md) | Fixed |
| B206 | [A second founding passed while the witness's share was not mounted](bug-206-founding-without-the-share.md) | Fixed |
| B207 | [A folder of an earlier founding serves by its own witness](earlier-founding.md) | Fixed by [the witnesses](witness-quorum.md), unless it returns with its own |
| B208 | [A former witness confirms old disks](bug-208-former-witnesses.md) | Fixed, but for B243 |
| B230 | [A coordinator begins an attempt on a shard that has long been out](bug-230-first-attempt-on-a-shard-that-is-out.md) | Fixed |
| B231 | [A topology that only the witness had stopped the directory](bug-231-an-untold-topology.md) | Fixed |
| B232 | [A term is used twice after all disks go back](bug-232-term-used-twice.md) | Fixed |
| B233 | [Given-up nodes woke, and confirmed writes that were gone](bug-233-woken-nodes-confirm.md) | Fixed |
| B234 | [`SIGTERM` during `up` marked a node as removed](bug-234-sigterm-during-up.md) | Fixed |
| B235 | [A sole founder was founded again beside its peers](bug-235-founded-again-beside-peers.md) | Fixed |
| B236 | [Disks went back behind a stale record](bug-236-stale-record.md) | Fixed, but for B243 |
| B237 | [A majority that clones had replaced served on](bug-237-replaced-majority.md) | Fixed by [the witnesses](witness-quorum.md) |
| B238 | [A given-up majority served on](bug-238-given-up-majority.md) | Fixed by [the witnesses](witness-quorum.md) |
| B239 | [After `recover`, a backup's cursor was accepted across a gap](bug-239-a-cursor-across-a-gap.md) | Fixed |
| B240 | [Damage to a sole replica's last block was taken for a torn write](bug-240-a-sole-replicas-last-block.md) | Fixed |
| B241 | [An interrupted recover gave ids up](bug-241-interrupted-recover.md) | Closed: "may be lost" is true |
| B242 | [What `recover` gave up was not all listed](bug-242-lost-list.md) | Fixed by [the fence](id-fence.md) |
| B243 | [Disks that go back to the last record](bug-243-the-last-record.md) | Narrowed by [the witnesses](witness-quorum.md) to an assumption |
| B244 | [The Java client paid into another cluster](bug-244-java-client-pays-into-another-cluster.md) | Fixed |
| B245 | [The Java client said `Expired` of a committed payment](bug-245-expired-though-paid.md) | Fixed |
| B246 | [The Java client stayed `NOAUTH`](bug-246-java-client-stays-noauth.md) | Fixed |
| B247 | [A long pipeline of redis-py ran three times](bug-247-blocked-write.md) | Fixed |
| B248 | [The oldest read waited behind later calls](bug-248-oldest-read-waits.md) | Fixed |
| B249 | [Pipelines outlasted their clients' timers](bug-249-pipeline-outlasts-its-timer.md) | Fixed |
| B250 | [A committed `TXN` ended in `TRYAGAIN`](bug-250-tryagain-for-a-committed-txn.md) | Fixed for every client |
| B251 | [An orderly stop tore a `MULTI`](bug-251-stop-tears-a-multi.md) | Fixed |
| B252 | [An orderly stop dropped replies](bug-252-stop-drops-replies.md) | Fixed |
| B253 | [The safe settings were not safe](bug-253-safe-settings.md) | Ended for [guarded keys](guarded-keys.md) |
| B254 | [An edit outlived its request](bug-254-edit-outlives-its-request.md) | Fixed |
| B255 | [A `SCAN` missed keys after a grant](bug-255-cursor-after-a-grant.md) | Fixed |
| B256 | [A range started again](bug-256-range-starts-over.md) | Fixed |
| B257 | [`keys` gave arbitrary keys](bug-257-keys-not-the-first.md) | Fixed |
| B258 | [`DECLINED` named an operation that was not false](bug-258-large-receipts.md) | Fixed |
| B259 | [`AUTH` ran out of turn](bug-259-login-out-of-turn.md) | Fixed |
| B260 | [`EXEC` was null after `recover`, though nobody had touched its key](bug-260-untouched-watch.md) | Fixed |
| B261 | [A resend on a new connection](bug-261-resend-on-a-new-connection.md) | Ended for [guarded keys](guarded-keys.md) |
| B262 | [A deleted user went on](bug-262-deleted-user-goes-on.md) | Fixed |
| B263 | [A paused node revived a deleted user](bug-263-late-grant.md) | Fixed |
| B264 | [`recover` revived a deleted user](bug-264-recover-revives-a-user.md) | Fixed |
| B265 | [A restarted node let in clients with no login](bug-265-restarted-node-is-open.md) | Fixed |
| B266 | [The restore of a closed cluster was open to all](bug-266-restore-is-open.md) | Fixed |
| B267 | [`TXN.STATUS` showed another team's balance](bug-267-foreign-receipt.md) | Fixed |
| B268 | [`TXN` bypassed `-del` and `-set`](bug-268-txn-bypasses-commands.md) | Fixed |
| B269 | [No user could be revoked without the witness](bug-269-revoking-without-the-witness.md) | Ended by [version 3](version-3.md) |
| B270 | [No user could be revoked while node 0 was full](bug-270-revoking-at-the-client-limit.md) | Fixed |
| B271 | [Behind a partial cut, a revocation took many seconds](bug-271-slow-revocation.md) | Fixed |
| B272 | [`acl list` gave old users](bug-272-stale-acl-list.md) | Fixed |
| B273 | [`acl` reported a change that took effect as bad input](bug-273-acl-resends.md) | Fixed |
| B274 | [`off` ended no login if the same command had `on`](bug-274-off-and-on.md) | Ended by [version 3](version-3.md) |
| B275 | [A witness folder that existed showed every hash](bug-275-readable-witness.md) | Fixed |
| B276 | [A plain `up` went back to a replaced secret](bug-276-old-secret-returns.md) | Fixed |
| B277 | [The users' only backup could be empty, or impossible to set again](bug-277-lost-output.md) | Fixed |
| B278 | [`DELUSER` took a comment for names](bug-278-comment-as-names.md) | Fixed |
| B279 | [A writer learned about values, and `INFO` counted foreign keys](bug-279-writer-learns.md) | Fixed as far as credits allow |
| B280 | [A few pipelines of `SETRANGE` killed every node](bug-280-setrange-pipelines.md) | Fixed |
| B281 | [`SETRANGE`s within the limits killed small nodes, again at each restart](bug-281-effects-are-not-charged.md) | Fixed |
| B282 | [Small `MULTI`s with `RENAME`s killed or stalled a node](bug-282-renames-build-values.md) | Fixed |
| B283 | [One reader of the feed ran small nodes out of memory in turn](bug-283-pages-read-on-a-guess.md) | Fixed |
| B284, B338 | [Wide transactions kept their keys for long](bug-284-wide-writes-stay-locked.md) | Fixed |
| B285 | [One restart during a repair stopped shards](bug-285-a-restart-during-a-repair.md) | Fixed |
| B286 | [One restart during a split stopped the shard](bug-286-a-restart-during-a-split.md) | Fixed |
| B287 | [A hung disk kept its vote](bug-287-a-hung-disk-keeps-its-vote.md) | Fixed |
| B288 | [One unavailable shard stopped the range scans of all healthy ones](bug-288-ranges-wait-for-everything.md) | Fixed |
| B289 | [One held key stalled a healthy shard](bug-289-held-key-stalls-its-shard.md) | Fixed |
| B290 | [One pipeline got others' writes refused](bug-290-pipeline-fills-the-window.md) | Fixed |
| B291 | [Polling an emptied range stalled payments on other shards](bug-291-polling-an-emptied-range.md) | Fixed |
| B292 | [A repeated `MULTI` of `MSETNX`s was refused at every try](bug-292-repeated-msetnx.md) | Fixed |
| B293 | [The feed was stuck for good at a huge batch](bug-293-a-huge-batch.md) | Fixed |
| B294 | [`feed --follow` waited for ever after new addresses or a new authority](bug-294-a-follower-misses-changes.md) | Fixed |
| B295 | [A cursor expired early, in three ways](bug-295-cursors-expire-early.md) | Fixed |
| B296 | [The way back to a cold copy](bug-296-the-way-back.md) | Ended by [version 3](version-3.md) |
| B297 | [A restore from the kept description](bug-297-restore-with-the-kept-description.md) | Fixed |
| B298 | [`keys` lost the cluster](bug-298-keys-loses-the-cluster.md) | Fixed |
| B299 | [A certificate expired silently, and a waiting node ignored renewed files](bug-299-silent-certificate.md) | Fixed |
| B300 | [Requests go unanswered, and a backlog can feed itself](bug-300-a-backlog-does-not-drain.md) | One cause is fixed |
| B301 | [A lambda that was held twice was copied as two](bug-301-lambda-held-twice.md) | Fixed |
| B302 | [`Linearizable` passed stale reads of a register that began as `null`](bug-302-swallowed-by-a-future.md) | Fixed |
| B303 | [A timed check that failed passed on unchanged code](bug-303-weaker-run-remembered.md) | Fixed |
| B304 | [Under JUnit a plan passed though one of its checks never ran](bug-304-plan-with-an-unrun-check.md) | Fixed |
| B305 | [Invariants saw each hash set in one order](bug-305-one-order-for-invariants.md) | Fixed |
| B306 | [Grouped monitors vanished from views](bug-306-grouped-monitors-unseen.md) | Fixed |
| B307 | [A library's lost message stayed in flight](bug-307-lost-but-in-flight.md) | Fixed |
| B308 | [States that differed in a record's identity were merged](bug-308-identity-of-records.md) | Fixed |
| B309 | [A pass outlived an edit of an XML file, or one with an old time stamp](bug-309-edits-not-seen.md) | Fixed |
| B310 | [`replay` passed while the bug was there](bug-310-replay-passes-a-bug.md) | Fixed |
| B311 | [An exit from a handler passed, and so did a static table](bug-311-exit-and-static-state.md) | Fixed |
| B312 | [`SearchingValidator` failed a correct recording](bug-312-mapping-ignored.md) | Fixed |
| B313 | [An endless timer crashed `check`, and an iterator got a false report](bug-313-endless-timer-and-iterator.md) | Fixed |
| B314 | [The gate passes though checks missed their goals](bug-314-partial-gate.md) | Fixed |
| B315 | [A link hid a missing volume](bug-315-link-into-a-missing-volume.md) | Fixed |
| B316 | [Descriptions were silently misread](bug-316-misread-descriptions.md) | Fixed |
| B317 | [The locale changed the cluster's identity](bug-317-locale-changes-the-identity.md) | Fixed |
| B318 | [An empty volume for the log](bug-318-empty-volume-for-the-log.md) | Fixed |
| B319 | [`INFO`'s count of keys was stale](bug-319-stale-count-of-keys.md) | Fixed |
| B320 | [A warning of the JVM landed in JSON](bug-320-jvm-warning-in-json.md) | Fixed |
| B321 | [An ended feed could keep its disk space](bug-321-an-ended-feeds-space.md) | Fixed |
| B322 | [The guide's authority failed strict clients](bug-322-strict-clients.md) | Fixed |
| B322 | [A TLS 1.3 close was ignored](bug-322-tls-close-notify.md) | Fixed |
| B323 | [A host with an underscore](bug-323-underscore-in-a-host.md) | Fixed |
| B324 | [`resume` and `upgrade` exited with 0 on a wrong secret](bug-324-wrong-secret-succeeds.md) | Fixed |
| B325 | [After `recover`, a cursor one batch beyond the survivor was accepted](bug-325-a-cursor-one-batch-ahead.md) | Fixed |
| B326 | [`CLIENT REPLY OFF` shifted replies](bug-326-client-reply.md) | Fixed |
| B327 | [A running backup went on with another cluster](bug-327-verb-meets-another-cluster.md) | Fixed |
| B328 | [A blocked key stalled the Java client](bug-328-blocked-key-stalls-the-java-client.md) | Fixed |
| B329 | [Two ids with lone surrogates became one](bug-329-lone-surrogates.md) | Fixed |
| B330 | [`orThrow` denied a payment](bug-330-or-throw-denies-a-payment.md) | Fixed |
| B331 | [`NOPERM` denied a payment](bug-331-noperm-denies-a-payment.md) | Fixed |
| B332 | [A stop amid a pipeline](bug-332-stop-amid-a-pipeline.md) | Fixed |
| B333 | [With the feed on, a repair ran the leader out of memory](bug-333-a-repair-with-the-feed-on.md) | Fixed |
| B334 | [An upgrade with one empty disk](bug-334-upgrade-with-an-empty-disk.md) | Fixed |
| B335 | [Backups kept an unread feed on, with no bound of 16 MiB](bug-335-backups-keep-a-feed-on.md) | Fixed |
| B336 | [An idle Java client lost the cluster](bug-336-idle-client-loses-the-cluster.md) | Fixed |
| B337 | [After a `recover`, a plain failover expired every cursor](bug-337-a-failover-after-recover.md) | Fixed |
| B339 | [Replaced originals woke, and took their shard back](bug-339-originals-take-the-shard-back.md) | Fixed |
| B340 | [Replaced originals got a lease once their ids were removed](bug-340-removed-originals.md) | Fixed |
| B341 | [A directory without the witness vouched for old disks](bug-341-directory-vouches-alone.md) | Fixed |
| B342 | [One disk with a stale record stopped every election from disks](bug-342-unplugged-node.md) | Fixed |
| B343 | [A second orderly stop needed `resume`](bug-343-second-orderly-stop.md) | Fixed |
| B344 | [A founder on a new machine waits for nodes that were removed](bug-344-founder-waits-for-removed-nodes.md) | Fixed |
| B345 | [An idle cluster refused part of a batch of large values](bug-345-large-values-refused.md) | Fixed |
| B346 | [A client that opened with PING was taken for Redisson](bug-346-ping-is-taken-for-redisson.md) | Fixed, but for two `PING`s |
| B347 | [An orderly stop made redis-py run a very long pipeline twice](bug-347-stop-reruns-a-long-pipeline.md) | Narrowed; the rest is B372 |
| B348 | [The Java client's read of a free key starved](bug-348-a-free-key-starves.md) | Fixed |
| B349 | [A pipelined `SETUSER` revived a deleted user](bug-349-pipelined-grant.md) | Fixed |
| B350 | [`acl` took a name that the locale had garbled](bug-350-garbled-user-name.md) | Fixed |
| B351 | [After `restore`, the saved users could not be set again](bug-351-saved-users-after-restore.md) | Fixed |
| B352 | [`recover --witness` took the users of a drill](bug-352-users-of-a-drill.md) | Fixed |
| B353 | [Five small `MULTI`s in doubt stopped a healthy shard](bug-353-patches-in-doubt-fill-a-shard.md) | Fixed |
| B354 | [A late failover after `recover` ends the feed](bug-354-a-forgotten-mark-ends-the-feed.md) | Fixed |
| B355 | [A very long Redisson batch ran several times](bug-355-redisson-reads-refusals-slowly.md) | Ended for [guarded keys](guarded-keys.md) |
| B356 | [A change of users during `recover` revived a deleted user](bug-356-change-during-recover.md) | Fixed |
| B357 to B359, and B363 to B365 | [Faults in the first fix of B311](bug-311-exit-and-static-state.md) | Fixed |
| B360 and B366 | [Faults in the first fix of B308](bug-308-identity-of-records.md) | Fixed; B366 in part |
| B361 | [Faults in the first fix of B301](bug-301-lambda-held-twice.md) | Fixed |
| B362 | [Faults in the first fix of B310](bug-310-replay-passes-a-bug.md) | Fixed |
| B367 | [Faults in the first fix of B304](bug-304-plan-with-an-unrun-check.md) | Fixed |
| B368 | [Replaced originals wake while the share is away](bug-368-originals-wake-before-the-share.md) | Fixed |
| B369 | [The look at the witness overlooked later starts](bug-369-a-later-start-is-overlooked.md) | Fixed |
| B370 | [A search with a full heap can collect garbage without end](bug-370-full-heap-goes-unnoticed.md) | Fixed |
| B371 | [`witness` returned before the new witness could vouch for any disk](bug-371-a-new-witness-without-marks.md) | Fixed |
| B372 | [A stop between two pieces of a pipeline](bug-372-stop-between-pieces.md) | Ended for [guarded keys](guarded-keys.md) |
| B373 | [A slow share and one stopped node refused everything](bug-373-slow-share-defeats-resume.md) | Fixed |
| B374 | [The Java client denied a committed id](bug-374-java-client-denies-an-own-id.md) | Fixed |
| B375 | [`MULTI`s of `COMMAND` stalled a node](bug-375-queued-commands-stall-a-node.md) | Fixed |
| B376 | [A writer could still try a credit without making it](bug-376-credit-behind-a-receipt.md) | Fixed |
| B377 | [A manifest that had lost its end cost a sole replica its data](bug-377-a-manifest-without-its-end.md) | Fixed |
| B378 | [Setting the users again made redis-py run writes twice](bug-378-noauth-reruns-a-pipeline.md) | Fixed |
| B379 | [A start beside given-up nodes got a false lease](bug-379-a-start-gets-a-false-lease.md) | Fixed |
| B380 | [Clients that kept reading were closed](bug-380-readers-are-closed.md) | Ended for [guarded keys](guarded-keys.md) |
| B381 | [A coordinator beside a given-up half kept its lease](bug-381-coordinator-of-a-given-up-half.md) | Fixed |
| B382 | [`witness FOLDER` revived nodes that had been given up](bug-382-witness-revives-the-given-up.md) | Fixed |
| B383 | [A stopping node said that it was full](bug-383-stopping-node-says-it-is-full.md) | Fixed |
| B384, B385 | [The feed filled a disk, and the node stopped or exited](bug-384-the-feed-fills-the-disk.md) | Fixed |
| B386 | [Without a witness, a round trip refuted a peer's report of a clone](bug-386-peers-refute-a-report.md) | Fixed |
| B387 | [`conform` could blame a right read after a split](bug-387-conform-blames-a-right-read.md) | Fixed; the cause is inferred |
| B388 | [A sole survivor in the middle of a copy had half a transfer](bug-388-half-a-copy-has-half-a-transfer.md) | Fixed by [the fence](id-fence.md) |
| B389 | [A restored cluster could not list the transactions of its backup](bug-389-a-restore-has-no-history.md) | Fixed by [the fence](id-fence.md) |
| B395 | [A second restart hid that a disk was old](bug-395-a-second-restart-hides-an-old-disk.md) | Fixed |
| B396 | [`witness FOLDER` revived originals that clones had replaced](bug-396-a-new-witness-revives-originals.md) | Fixed |
| B397 | [One read that hung cut a node off from the witness](bug-397-one-hung-read-cuts-off-the-witness.md) | Fixed |
| B398 | [Disks that were refilled without the directory could go back unnoticed](bug-398-unrecorded-disks-go-back.md) | Fixed |
| B399 | [A restart without the share silenced a peer's report of a clone](bug-399-a-restart-silences-a-report.md) | Fixed |
| B400 | [`witness FOLDER` revived originals that had no lease](bug-400-a-witness-behind-a-cut.md) | Fixed |
| B402 | [redis-py was left blocked behind its own replies](bug-402-blocked-behind-its-replies.md) | Fixed |
| B403 | [The rest of a refused `MULTI` ran as single commands](bug-403-half-a-refused-multi.md) | Fixed |
| B404 | [The Java client's `keys` threw during an upgrade](bug-404-keys-during-an-upgrade.md) | Fixed |
| B405 | [An eviction made Lettuce run half a MULTI](bug-405-eviction-runs-half-a-multi.md) | Fixed |
| B406 | [One paused program had the replies of all other libraries refused](bug-406-stalled-readers-block-the-others.md) | Fixed, within the node's memory |
| B409 | [With slow disks on all members, a shard refused its reads](bug-409-slow-disks-refuse-reads.md) | Fixed |
| B410 | [A demoted member cannot stand in for a voter that dies](bug-410-a-demoted-member-cannot-stand-in.md) | Open |
| B411 | [After a restart, one side of a split waits for the other](bug-411-a-parent-waits-for-its-child.md) | Open |
| B412 | [After a restart of all nodes, wide transactions keep their keys](bug-412-wide-attempts-after-a-restart.md) | Open |
| B413 | [A guest that was given up for dead returns, and gets a vote](bug-413-a-dead-guest-returns.md) | It loses no commit within the promises |
| B416 | [Cold local nodes on few cores refused requests](bug-416-cold-nodes-on-few-cores.md) | Fixed where `up`'s nodes outnumber the cores |
| B417 | [A small write was refused behind a crowd of wide requests](bug-417-small-write-behind-a-crowd.md) | Fixed |
| B418 | [The audit read nothing back after a breakdown](bug-418-a-breakdown-hid-a-loss.md) | Fixed |
| B423 | [A read showed half of a committed wide transaction](bug-423-a-read-passes-an-announced-commit.md) | Fixed |
| B428 | [A no that was never committed hid a transaction from `recover`](bug-428-an-uncommitted-no.md) | Fixed |
| B429 | [A yes that was never committed made `recover` apply half a transaction](bug-429-an-uncommitted-yes.md) | Fixed by [the fence](id-fence.md) |
| B430 | [A leader whose disk hung made itself indispensable](bug-430-a-hung-leader-changes-members.md) | Fixed |
| B431 | [Slow disks counted as hung](bug-431-slow-disks-count-as-hung.md) | Fixed |
| B432 | [A suspect leader skipped the comparison of logs](bug-432-a-suspect-leader-skips-the-comparison.md) | Fixed |
| B440 | [Two reductions could change a verdict](bug-440-reductions-change-a-verdict.md) | Fixed |
| B441 | [The agent missed three kinds of nondeterminism](bug-441-unseen-nondeterminism.md) | Fixed |
| B442 | [Shortening a library's trace ignored `--time`](bug-442-shortening-without-a-limit.md) | Fixed |
| B443 | [`check` skipped a plan in silence](bug-443-plan-skipped-in-silence.md) | Fixed |
| B444 | [Each mutant that survived counted as an alarm](bug-444-probe-is-static-state.md) | Fixed |
| B445 | [The gate passed a stage that was out of reach](bug-445-stage-reached-too-early.md) | Fixed |
| B446 | [The gate took a goal for its namesake](bug-446-goals-with-one-name.md) | Fixed |
| B447 | [The gate followed a run through a violation, and passed](bug-447-violation-on-a-kept-run.md) | Fixed |
| B448 | [A remembered check did not bring its kept runs back](bug-448-remembered-check-keeps-no-runs.md) | Fixed |
| B449 | [A small constant table made correct code a hang](bug-449-constant-table-slows-a-search.md) | Fixed |
| B450 | [A library's lost message arrived as a copy](bug-450-lost-message-arrives-as-a-copy.md) | Fixed |
| B451 | [Comparators and shortcuts on strings were violations](bug-451-shortcuts-on-strings-are-refused.md) | Fixed |
| B452 | [`==` before `equals` passed though it told equal values apart](bug-452-any-equals-made-a-shortcut.md) | Fixed |
| B453 | [`compareAndSet` told equal values apart unnoticed](bug-453-compare-and-set-by-identity.md) | Fixed |
| B454 | [A parallel stream from `StreamSupport` was not refused](bug-454-parallel-stream-from-a-spliterator.md) | Fixed |
| B455 | [An exit on a thread that inherits nothing ended `check` with 0](bug-455-exit-on-a-thread-that-inherits-nothing.md) | Fixed |
| B456 | [A static table passed if it was a subclass of a map, or a buffer](bug-456-static-subclass-of-a-map.md) | Fixed |
| B457 | [A handler could start a thread through a subclass or an `Executor`](bug-457-thread-by-another-name.md) | Fixed |
| B458 | [An `IdentityHashMap` told equal values apart unnoticed](bug-458-identity-map-of-values.md) | Fixed |
| B459 | [The gate passed though a kept run wrote a static field](bug-459-kept-run-writes-a-static.md) | Fixed |
| B460 | [A partial sample hid that the runs to goals were missing](bug-460-empty-folder-of-goals.md) | Fixed |
| B461 | [A kept run blamed code beyond the bounds of its stage](bug-461-kept-run-beyond-its-stage.md) | Fixed |
| B466 | [A copy of an inexact table passed for exact](bug-466-a-copy-of-a-copy-passes-for-exact.md) | Fixed |
| B467 | [A shard on its former folders waited unexplained, and `recover` said that it had lost nothing](bug-467-former-folders-return.md) | Fixed |
| B468 | [`recover` erased a shard's last copy without asking](bug-468-recover-erases-the-last-copy.md) | Ended by [version 3](version-3.md) |
| B469 | [A copy that 0.1.0 had continued was undone only in part](bug-469-an-image-that-an-earlier-release-outran.md) | Fixed |
| B470 | [A later start hid a clone's from the peer that had seen it](bug-470-a-later-start-hides-a-clone.md) | Fixed |
| B471 | [A process on a copied folder never missed a start](bug-471-a-copied-folder-misses-no-start.md) | Fixed |
| B472 | [`status` advised bringing back a witness that was there](bug-472-advice-for-a-stale-record.md) | Fixed |
| B473 | [A woken original made its copy count as an old disk](bug-473-an-original-ages-its-copy.md) | Fixed by [the witnesses](witness-quorum.md) |
| B474 | [State in a static `ThreadLocal`, and in most of the JDK's classes, passed unseen](bug-474-static-thread-local.md) | Fixed |
| B475 | [A kept run vouched for a goal though it broke the model or a step rule](bug-475-kept-run-without-model.md) | Fixed |
| B476 | [`check` printed an error of `find` after an edit](bug-476-launcher-prints-an-error-of-find.md) | Fixed |
| B477 | [Two lengthy checks outgrew their test's memory](bug-477-lengthy-checks-outgrew-their-memory.md) | Open |
| B478 | [The agent broke a method reference that was bound to a subtype](bug-478-bound-method-reference.md) | Fixed |
| B480 | [Setting a user again, unchanged, ended its logins](bug-480-reset-ends-logins.md) | Fixed |
| B481 | [At the limit of rules, a command could not be taken away](bug-481-no-room-to-revoke.md) | Fixed |
| B482 | [An evicted client was read on though it took no reply](bug-482-evicted-client-is-read-without-end.md) | Fixed |
| B483 | [The close after an eviction made Lettuce run half of its next MULTI](bug-483-close-after-an-eviction.md) | Ended for [guarded keys](guarded-keys.md) |
| B484 | [redis-py was evicted inside a MULTI, and sent its whole pipeline again](bug-484-evicted-pipeline-runs-twice.md) | Fixed |
| B485 | [Clients that were evicted under WATCH hung for ever](bug-485-evicted-writers-hang.md) | Fixed |
| B486 | [`redis.asyncio` ran a large pipeline's writes up to eleven times](bug-486-asyncio-pipeline-runs-again.md) | Ended for [guarded keys](guarded-keys.md) |
| B487 | [A refused keep-alive made Redisson pay twice](bug-487-a-refused-keep-alive.md) | Fixed |
| B488 | [A backup that failed at its last file blocked its folder](bug-488-a-failed-backup-blocks-its-folder.md) | Fixed |
| B489 | [A node that is starved of CPU answers Redisson too late](bug-489-late-replies-under-overload.md) | Ended for [guarded keys](guarded-keys.md) |
| B490 | [A node that started on a full disk ended](bug-490-a-start-on-a-full-disk.md) | Fixed |
| B491 | [A backup waited for good for a shard that `recover` had dropped](bug-491-a-backup-waits-for-a-dropped-shard.md) | Fixed |
| B492 | [State in an enum's constant passed, unless the handler named the constant](bug-492-state-in-an-enum-constant.md) | Fixed by [comparing the state](comparing-static-state.md) |
| B493 | [A static counter passed behind one of the JDK's wrappers](bug-493-static-behind-a-wrapper.md) | Fixed |
| B494 | [A check that only read some of the JDK's objects was inconclusive](bug-494-static-constants-refused.md) | Fixed, but for locks |
| B498 | [An evicted redis-py went on outside its transaction](bug-498-a-cut-loses-a-watch.md) | Fixed |
| B500 | [A kept run vouches for a goal that a staged search can no longer reach](bug-500-stages-pool-budgets.md) | Fixed |
| B501 | [The gate passes a staged check whose last stage never ran](bug-501-last-stage-never-ran.md) | Fixed |
| B502 | [`check` crashes if `goal-runs.zip` is a folder](bug-502-archive-is-a-folder.md) | Fixed |
| B503 | [One original that forgot its clone was enough](bug-503-an-original-forgets-its-clone.md) | Fixed by [the witnesses](witness-quorum.md) |
| B504 | [A class that the agent cannot rewrite is not watched, and its check passes](bug-504-an-unwatched-class-passes.md) | Fixed by [comparing the state](comparing-static-state.md) |
| B505 | [A repair can fill a small disk, and its node then stands still](bug-505-a-repair-fills-the-disk.md) | Fixed with [B515](bug-515-full-disks.md) |
| B506 | [A mark that is under way at an unmount lands on the mount point](bug-506-a-mark-on-the-mount-point.md) | Fixed by [the witnesses](witness-quorum.md) |
| B507 | [A node that is killed just after it has joined does not know its witness](bug-507-a-joiner-without-its-witness.md) | Fixed by [the witnesses](witness-quorum.md) |
| B508, B511, B512, B516, B518, B519 | [Faults of the witness's folder](a-node-under-three-witnesses.md) | Fixed by [the witnesses](witness-quorum.md); the rest of B511 is an assumption |
| B509 | [Fast clocks erased the commit history](id-fence.md) | Fixed |
| B510 | [State that was shared by reflection or in a property passed](comparing-static-state.md) | Fixed |
| B513 | [No rule kept plain writes off a ledger's keys](guarded-keys.md) | Fixed |
| B514 | [One broken link failed half of a node's payments](bug-514-one-broken-link.md) | Fixed |
| B515 | [A repair or a client filled the disks](bug-515-full-disks.md) | Fixed |
| B690 | [`recover` could starve a decision, and never end](bug-690-recover-starves-a-decision.md) | Fixed |
| B521 | [One large hash tag made a dozen empty shards](leads-follow-health.md#where-to-split-b521) | Fixed |
| B680, B682 | [A verb on a copy stopped the live cluster](independent-test-of-witnesses.md) | Fixed before any release |
| B681 | [`recover --witness` vouched for disks that had gone back](independent-test-of-witnesses.md) | Fixed before any release |
| B683 | [`recover --witness` vouched for processes that had been replaced](independent-test-of-witnesses.md) | Fixed before any release |
| B700 | [The diagnosis died of a concurrent modification](gate-for-an-edit.md) | Fixed |
| B720 | [The shard's model refused attempts for a seal that it never told](bug-720-a-seal-that-nobody-told.md) | Fixed in the model |
| B781, B782 | [A `MULTI` counted lines that were not durable; `XTRIM` went on in a stream that began again](history.md) | Fixed before any release |
| B890 to B893 | [A hold's money vanished after a void, or into an overdue target](independent-test-of-holds-and-copies.md) | Fixed before any release |
| B2005 | [A key that was always read refused its writers after a burst of adds](bug-2005-debt-to-adds.md) | Fixed |
| B2010 | [A starting node answers `TXN.STATUS` with `-INDOUBT`](bug-2010-status-in-doubt.md) | Fixed |
| B2011 | [One client's pipeline gets other clients' writes refused](bug-2011-one-pipeline-refuses-other-writes.md) | Fixed |
| B2012 | [A Java client of a cold copy paid in the original](bug-2012-client-of-a-copy-pays-in-the-original.md) | Fixed in part |
| B2013 | [`NODES` kept the addresses of the founding](bug-2013-nodes-lists-old-addresses.md) | Fixed |
| B2015 | [After a restore with a longer retention time, a payment that had committed was `Expired`](bug-2015-a-longer-retention-time.md) | Fixed in the Java client |
| B2018 | [A node that was cut off made the Java client forget the new nodes](bug-2018-stale-node-hides-the-others.md) | Fixed in part |
| B2021 | [A feed without a cursor began with a gap](bug-2021-a-feed-that-begins-with-a-gap.md) | Fixed in part |
| B2026 | [A bit that flipped during a restore was served](bug-2026-restore-keeps-a-flipped-bit.md) | Fixed |
| B2027 | [A bit that flipped during a backup got a valid SHA-256](bug-2027-backup-seals-a-flipped-bit.md) | Fixed |
| B2028 | [A record's constructor runs again after every step](bug-2028-record-constructor.md) | Fixed |
| B2029 | [A model got abstracted inputs where it was refined, and raw ones where it stood in](bug-2029-model-gets-two-kinds-of-input.md) | Fixed |
| B2030 | [A plan was accepted though its monitor never saw what it watches](bug-2030-monitor-sees-nothing.md) | Fixed |
| B2031 | [A plan took two pieces for the same, though they built their created machines differently](bug-2031-pieces-known-by-a-sample.md) | Fixed |
| B2033 | [A `SearchingValidator`'s late excerpt does not replay](bug-2033-late-excerpt-does-not-replay.md) | Fixed |
| B2034 | [A model with an `EnumMap` or a comparator has no excerpt](bug-2034-excerpt-of-an-enum-map-or-a-lambda.md) | Fixed in part |
| B2035 | [An edit to a created machine is blamed on the model](bug-2035-created-machine-shifts-the-blame.md) | Fixed |
| B2036 | [A library that throws or hangs in the test of `Host.offer` crashes or hangs the checker](bug-2036-test-of-a-request.md) | Fixed |
| B2037 | [`stop()` and `create` of a machine's own name restart it only in the checker](bug-2037-stop-and-create.md) | Fixed |
| B2038 | [A constant of a plain class is copied, so `equals` stops finding it](bug-2038-constant-is-copied.md) | Fixed |
| B2039 | [A handler's `catch` swallows the checker's own objection](bug-2039-caught-objection.md) | Fixed |
| B2040 | [A pass outlives an edit to a jar that a manifest names](bug-2040-jar-that-a-manifest-names.md) | Fixed |
| B2041 | [A sibling cannot create a machine by name](bug-2041-sibling-cannot-create-by-name.md) | Fixed |
| B2042 | [Conformance takes a machine's stop for a crash](bug-2042-stop-taken-for-a-crash.md) | Fixed |
| B2043 | [A restore took in a damaged table file, which later cost all replicas of its shard](bug-2043-restore-adopts-a-damaged-table.md) | Fixed |
| B2044 | [A copy and its original took each other's feed cursors](bug-2044-cursor-of-a-copy.md) | Fixed |
| B2045 | [Two keys with one cursor made a range's `SCAN` loop](bug-2045-two-keys-with-one-cursor.md) | Fixed |
| B2050 | [A check passes if its invariant reads a monitor that the factory has captured](bug-2050-captured-monitor.md) | Fixed |
| B2051 | [An exhaustive search never loses both the first and the 65th node](bug-2051-nodes-0-and-64-are-one.md) | Fixed |
| B2052 | [Conformance passes a wrong run, since `ceiling` loses a change](bug-2052-ceiling-loses-a-change.md) | Fixed |
| B2053 | [Conformance passes a wrong run, since a spilled value loses its sharing](bug-2053-spilled-value-loses-its-sharing.md) | Fixed |
| B2054 | [A torn end of RocksDB's manifest was taken for damage](bug-2054-torn-manifest.md) | Fixed |
| B2056 | [A deleted or emptied range rewrote its whole shard](bug-2056-a-range-rewrites-its-shard.md) | Fixed |
| B2062, B2063, B2071, B2072 and B2073 | [Mistakes in the documents](bug-2062-mistakes-in-the-documents.md) | The documents are corrected |
| B2064 | [`status` calls a zone dispensable that is not](bug-2064-dispensable-zone.md) | Fixed |
| B2065 | [A secret of one newline was accepted](bug-2065-guessable-secret.md) | Fixed |
| B2066 | [`status` gave a false cure for a node with another secret](bug-2066-status-and-another-secret.md) | Fixed |
| B2074 | [Debits of a hot account with little money hung](bug-2074-hot-accounts-hang.md) | Fixed up to round trips of 50 ms |
| B2076 | [After a kept copy, a resend pays twice](bug-2076-a-kept-copy-has-no-history.md) | Fixed |
| B2077 | [`guard add` took a refused connection for a stopped node](bug-2077-refused-is-not-stopped.md) | Fixed |
| B2078 | [`recover` of a split's child leaves transfers half applied, and does not say so](bug-2078-an-adopted-copy-drops-its-votes.md) | Fixed |
| B2090 | [A write-only user could try credits again](bug-2090-decline-tells-of-a-credit.md) | Fixed |
| B2091 | [RENAME in MULTI was judged by the state before the transaction](bug-2091-rename-in-multi.md) | Fixed |
| B2092 | [A valid MULTI was refused at every try](bug-2092-valid-multi-is-refused.md) | Fixed in part |
| B2093 | [A hold is captured after its time](bug-2093-late-capture.md) | Fixed |
| B2094 | [A pipelined XLEN passed the void before it](bug-2094-xlen-passes-a-void.md) | Fixed |
| B2095 | [A pipelined TTL saw a later TXN](bug-2095-ttl-sees-a-later-txn.md) | Fixed |
| B2096 | [XTRIM was not atomic](bug-2096-xtrim-is-not-atomic.md) | Fixed |
| B2097 | [A FLUSHALL outlived `guard add`](bug-2097-flush-outlives-a-guard.md) | Fixed |
| B2098 | [A leader whose clock is behind lets a late capture through](bug-2098-a-slow-leader-does-not-ask.md) | Fixed |
| B2099 | [A hold's money vanishes within one `TXN`](bug-2099-a-hold-is-replaced-after-its-time.md) | Fixed |
| B2100 | [RENAME onto a hold deleted its money](bug-2100-rename-onto-a-hold.md) | Fixed |
| B2106 | [The `backup` of 0.2.0 drops holds, expiry and guards](bug-2106-an-old-backup-verb.md) | Fixed |
| B2120 | [A repair ingested a damaged table file](bug-2120-repair-ingests-a-damaged-file.md) | Fixed |
| B2121 | [A flipped bit changed an id in the list that `recover` stores](bug-2121-stored-list-is-unchecked.md) | Fixed |
| B2122 | [A damaged run marker hid that a disk was old](bug-2122-damaged-run-marker.md) | Fixed |
| B2123 | [The sorter kept a large row in memory for each bin](bug-2123-sorter-keeps-large-rows.md) | Fixed |
| B2136 | [The limit of 16,384 operations counted ops that the client had not sent](bug-2136-limit-counts-hidden-ops.md) | Fixed |
| B2170 | [A timer whose earliest time is after its latest passes the checker](bug-2170-timer-with-no-range.md) | Fixed |
| B2171 | [An attempt keeps its keys after a reconciliation](bug-2171-an-orphan-after-reconciliation.md) | Open |
| B2180 | [A backup and the feed lack a line after a trim](bug-2180-a-trim-after-a-backup.md) | Fixed |
| B2181 | [A decline names a later op after a short balance](bug-2181-a-decline-names-a-later-op.md) | Fixed |
| B2190 | [Conformance gives a model abstracted inputs](bug-2190-conformance-erases-inputs.md) | Fixed |
| B2191 | [An immutable constant that points back to itself is refused](bug-2191-constant-with-a-cycle.md) | Fixed |
| B2192 | [An `abstractionOf` that reads the model's state gives it two meanings](bug-2192-abstraction-reads-the-state.md) | Fixed |
| B2193 | [A plan takes pieces with constants that look alike for the same](bug-2193-plan-confuses-constants.md) | Fixed |
| B2194 | [A handler's `catch` swallows a failed assertion](bug-2194-handler-swallows-an-assertion.md) | Fixed |
| B2205 | [A thread that stood still refuses a request before its time](bug-2205-a-stalled-thread-refuses-early.md) | Fixed |
| B2250 | [Sweeps of dated ids break the limit on waits](bug-2250-sweeps-break-the-limit.md) | Open |
| B2251 | [Two minutes of long waits, with no known cause](bug-2251-two-slow-minutes.md) | Open |
| B2260 | [`SCAN` guessed whether a key was overdue](bug-2260-scan-guesses-the-time.md) | Fixed |
| B2261 | [The time that `feed` prints could be too early](bug-2261-the-feeds-time-is-too-early.md) | Fixed |
| B2262 | [A scan left out an overdue key that then stayed](bug-2262-an-overdue-key-stays.md) | Fixed |
| B2263 | [The time that `feed` prints rests on a former leader's clock](bug-2263-a-former-leaders-clock.md) | Fixed |
| B2270 | [A plan passes though a neighbour depends on what a model erases](bug-2270-neighbour-depends-on-what-is-erased.md) | Fixed |
| B2271 | [A model catches a validator's refusal](bug-2271-model-catches-a-validators-refusal.md) | Fixed |
| B2272 | [A constant that holds an array is copied, and no longer equals itself](bug-2272-copied-constant-equals-nothing.md) | Fixed in part |
| B2273 | [A `SearchingValidator` knows no constants](bug-2273-searching-validator-knows-no-constants.md) | Fixed |
| B2274 | [An excerpt copies constants, and replays as a pass](bug-2274-excerpt-copies-constants.md) | Open |
| B2275 | [`replay` refuses an excerpt that conformance has written](bug-2275-excerpt-names-a-refused-class.md) | Open |
| B2276 | [A sound plan is refused once the agent has loaded](bug-2276-plan-is-refused-once-the-agent-loads.md) | Open |
| B2277 | [A plan takes an equal object for a constant](bug-2277-plan-takes-an-equal-object-for-a-constant.md) | Fixed |
| B2278 | [A plan that is verified in a static initializer confuses its constants](bug-2278-plan-in-a-static-initializer.md) | Fixed |
| B2279 | [The second JVM gets a copy of a constant](bug-2279-second-jvm-gets-a-copy-of-a-constant.md) | Open |
| B2290 | [A scan is refused beside keys that end and are set again](bug-2290-scan-beside-short-lived-keys.md) | Fixed |
| B2291 | [A scan is refused beside holds whose targets end with them](bug-2291-scan-beside-holds-whose-targets-end.md) | Open |
