# The bugs of release 0.2.0, on this code

Independent tests of 0.2.0 (c8f9d869) left a script for most of their finds. Eighty of those cases were run at 4043b8c1, which has witness processes, guards and format version 3.
Those that still showed became [tests that are expected to fail](../testing/known-issues/README.md), and [the known issues](../docs/known-issues.md) describe them. B2105, B2107 and B2108 were found at 4043b8c1 itself.

"Run again" is one run of the script as it is in the tree, on three cores, after the fixes that followed that commit. It is empty where there was no such run. No control was run again.
One pass does not prove a fix, since several scripts depend on a race. Bugs that were being fixed at the time were left out, and have pages of their own.

| Bug | Script | At 4043b8c1 | Run again | State |
|---|---|---|---|---|
| B508 | `record-on-the-mount-point` | Cannot tell |  | Its script needs the witness's folder, which is gone |
| B509 | `fast-clocks-erase-the-history` | Passes |  |  |
| B510 | `unwatched-state-passes` | Passes |  |  |
| B511 | `paused-vms-confirm-after-recover` | Shows |  | Open, with this test |
| B512 | `cached-listing-keeps-a-lease` | Cannot tell |  | Its script needs the witness's folder, which is gone |
| B513 | `txn-only-user` | Shows |  | Cured by guards, which its script predates |
| B514 | `one-broken-link-fails-payments` | Passes |  |  |
| B515 | `repair-fills-the-survivors` | Cannot tell |  | [Fixed](bug-515-full-disks.md). Its script needs the witness's folder, which is gone |
| B516 | `share-hiccup-stops-a-repaired-cluster` | Cannot tell |  | Its script needs the witness's folder, which is gone |
| B517 | `reads-reopen-files` | Passes |  |  |
| B518 | `unit-makes-a-new-witness-read-only` | Cannot tell |  | Its script needs the witness's folder, which is gone |
| B519 | `lost-witness-is-silent` | Cannot tell |  | Its script needs the witness's folder, which is gone |
| B520 | `backup-to-a-url` | Passes |  |  |
| B521 | `large-account-makes-empty-shards` | Passes |  |  |
| B522 | `archive-has-broken-links` | Passes |  |  |
| B2001 | `copy-chases-votes repair` | Passes |  | Open, with the test of another case |
| B2001 | `copy-chases-votes split` | Shows |  | Open, with this test |
| B2002 | `receipts-abort-themselves` | Shows |  | Open, with this test |
| B2003 | `doubt-fills-a-sound-shard` | Shows |  | Open, with this test |
| B2004 | `large-part-comes-late` | Passes |  |  |
| B2005 | `debt-to-adds-stays` | Shows |  | [Fixed since](bug-2005-debt-to-adds.md) |
| B2006 | `hung-disk-deafens-a-ready-node` | Shows | Shows | Open, with this test |
| B2007 | `stop-waits-for-a-slow-disk` | Passes |  |  |
| B2008 | `sigterm-during-a-start` | Shows | Shows | Open, with this test |
| B2009 | `hung-leader-keeps-its-vote` | Passes |  |  |
| B2010 | `status-is-in-doubt-for-libraries` | Cannot tell | Shows | [Fixed](bug-2010-status-in-doubt.md) |
| B2011 | `one-pipeline-refuses-other-writes` | Shows |  | [Fixed](bug-2011-one-pipeline-refuses-other-writes.md) |
| B2014 | `held-key-stalls-the-client payments` | Shows |  | Open, with this test |
| B2014 | `held-key-stalls-the-client statements` | Shows |  | Open, with the test of another case |
| B2016 | `slow-link-never-ends` | Shows |  | Open, with this test |
| B2017 | `balancer-and-cut-off-node` | Shows | Shows | Open, with this test |
| B2018 | `stale-node-hides-the-others` | Cannot tell |  | [Fixed since](bug-2018-stale-node-hides-the-others.md) |
| B2019 | `feed-falls-behind-a-busy-shard` | Shows |  | Open, with this test |
| B2020 | `feed-reads-an-outage-into-memory` | Shows |  | Open, with this test |
| B2022 | `repeated-drains-lock-the-directory` | Shows |  | Open, with this test |
| B2023 | `drain-waits-for-a-slow-spare` | Shows |  | Open, with this test |
| B2024 | `backup-of-large-values-runs-out-of-memory` | Shows | Shows | Open, with this test |
| B2025 | `probes-shut-out-by-keep-alive` | Shows | Shows | Open, with this test |
| B2028 | `record-constructor-hides-a-bug` | Shows | Shows | [Fixed since](bug-2028-record-constructor.md) |
| B2029 | `stand-in-gets-raw-inputs` | Shows | Shows | [Fixed since](bug-2029-model-gets-two-kinds-of-input.md) |
| B2030 | `plan-does-not-add-up hidden` | Shows | Shows | [Fixed since](bug-2030-monitor-sees-nothing.md) |
| B2031 | `plan-does-not-add-up created` | Shows | Shows | [Fixed since](bug-2031-pieces-known-by-a-sample.md) |
| B2032 | `conform-cannot-cut-a-step` | Shows | Shows | Open, with this test |
| B2033 | `excerpt-does-not-replay late` | Shows | Shows | [Fixed since](bug-2033-late-excerpt-does-not-replay.md) |
| B2034 | `excerpt-does-not-replay enum-map comparator` | Shows | Shows | [Fixed since](bug-2034-excerpt-of-an-enum-map-or-a-lambda.md), but for lambdas |
| B2035 | `created-machine-shifts-the-blame` | Shows | Shows | [Fixed since](bug-2035-created-machine-shifts-the-blame.md) |
| B2036 | `library-request-is-not-guarded` | Shows | Shows | [Fixed since](bug-2036-test-of-a-request.md) |
| B2037 | `machine-restarts-only-in-the-checker` | Shows | Shows | [Fixed since](bug-2037-stop-and-create.md) |
| B2038 | `constant-object-is-copied` | Shows | Shows | [Fixed since](bug-2038-constant-is-copied.md) |
| B2039 | `handler-swallows-the-refusal` | Shows | Shows | [Fixed since](bug-2039-caught-objection.md) |
| B2040 | `pass-outlives-an-edited-jar` | Shows | Shows | [Fixed since](bug-2040-jar-that-a-manifest-names.md) |
| B2041 | `sibling-cannot-create-by-name` | Shows | Shows | [Fixed since](bug-2041-sibling-cannot-create-by-name.md) |
| B2042 | `conform-takes-a-stop-for-a-crash` | Shows | Shows | [Fixed since](bug-2042-stop-taken-for-a-crash.md) |
| B2044 | `copy-at-the-same-addresses` | Not run | Shows | Open, with this test |
| B2046 | `copy-chases-the-feed move sets size=1024 rate=1000 trip=10` | Shows |  | Open, with this test |
| B2046 | `copy-chases-the-feed move transfers rate=4300 trip=20` | Passes |  | Open, with the test of another case |
| B2046 | `copy-chases-the-feed repair sets` | Passes |  | Open, with the test of another case |
| B2046 | `copy-chases-the-feed return sets` | Shows |  | Open, with the test of another case |
| B2049 | `slow-link-copy-never-ends move` | Shows |  | Open, with this test |
| B2050 | `captured-monitor-passes` | Shows | Shows | [Fixed since](bug-2050-captured-monitor.md) |
| B2051 | `nodes-0-and-64-are-one` | Shows | Shows | [Fixed since](bug-2051-nodes-0-and-64-are-one.md) |
| B2052 | `shelf-forgets-a-change ceiling` | Shows | Shows | [Fixed since](bug-2052-ceiling-loses-a-change.md) |
| B2053 | `shelf-forgets-a-change shared` | Shows | Shows | [Fixed since](bug-2053-spilled-value-loses-its-sharing.md) |
| B2055 | `clock-step-stops-the-flush one` | Shows |  | Open, with this test |
| B2055 | `clock-step-stops-the-flush three` | Shows |  | Open, with the test of another case |
| B2056 | `poll-rewrites-the-shard stalls` | Shows |  | [Fixed since](bug-2056-a-range-rewrites-its-shard.md) |
| B2056 | `poll-rewrites-the-shard writes` | Shows | Shows | [Fixed since](bug-2056-a-range-rewrites-its-shard.md) |
| B2058 | `own-name-on-loopback` | Cannot tell | Shows | Open, with this test |
| B2059 | `client-keeps-the-first-hosts-file` | Cannot tell | Shows | Open, with this test |
| B2060 | `low-ulimit-stops-the-node` | Cannot tell | Shows | Open, with this test |
| B2061 | `new-password-strands-java-clients` | Shows | Shows | Open, with this test |
| B2062 | `spring-loses-the-word-committed` | Shows | Passes | [The page is fixed](bug-2062-mistakes-in-the-documents.md) |
| B2063 | `documents-as-typed restore` | Shows | Passes | [The page is fixed](bug-2062-mistakes-in-the-documents.md) |
| B2064 | `status-calls-a-zone-dispensable` | Shows |  | [Fixed since](bug-2064-dispensable-zone.md) |
| B2067 | `wildcard-client-address` | Passes | Shows | Open, with this test |
| B2068 | `files-are-misread hosts` | Cannot tell | Shows | Open, with this test |
| B2069 | `files-are-misread retention` | Passes | Shows | Open, with this test |
| B2070 | `files-are-misread load` | Passes |  |  |
| B2071 | `documents-as-typed trial` | Shows | Passes | [The page is fixed](bug-2062-mistakes-in-the-documents.md) |
| B2072 | `documents-as-typed traces` | Shows | Passes | [The page is fixed](bug-2062-mistakes-in-the-documents.md) |
| B2073 | `documents-as-typed multi` | Shows | Passes | [The page is fixed](bug-2062-mistakes-in-the-documents.md) |
| B2074 | `hot-account-hangs` | Not run | Shows | [Fixed since](bug-2074-hot-accounts-hang.md) |
| B2105 | `deleting-keys-fills-the-disks` | Shows | Shows | Open, with this test |
| B2107 | `repair-waits-on-a-filled-spare` | Shows | Shows | Open, with this test |
| B2108 | `parallel-load-overruns-the-reserve` | Shows | Shows | Open, with this test |

## What porting changed

- B2010, B2058, B2059, B2060 and B2068 could not tell, since their set-up rested on the witness's folder. With witness processes, all five show. B2010 now also pauses the witness, from which a node can learn the users.
- **The passes of B2067 and B2069 were false.** Their founding was refused for its old flag, and the scripts took any refusal for the cure. Now a refusal counts only if it names the slip, and both show.
- B2006 hangs the syncs of one process with a preloaded library, in place of freezing a file system, which a script that is killed could leave frozen.
- The rest of B2044 has a new script, with the copy on a network of its own. Running the two clusters one after the other did not show it: the cursor was called expired, also after a crash of the original.
- B2074's script was written anew on `--link-delay`, and B2107 and B2108 have smaller volumes. Scripts that went on to watch the recovery now end at their verdict.

## Open bugs without a test

B2047, B2048 and B2057 have only a description, and were not tried on this code.
B2075, the advice of `witness` to run `resume` first, has no script either. That verb has been replaced, and a search of the code no longer finds the advice. It was not tried.
