# A restart after `recover` stopped everything

**How it showed.** `recover --lost 2` removed one of three nodes while the other two had their quorum. After their next restart no group elected a leader.

**Cause.** The logs still named node 2, and restarted members need every member. The planner changed the members only when it had a spare.

**Fix.** The planner first moves each such group to its remaining members, which needs no copy, and repairs it afterwards. `recover` returns only once no group lists a removed node.

**Test.** `RecoverTest.shardsThatKeptTheirQuorumSurviveARestartWithoutTheRemovedNode`. The script passes.

**Cost.** One more change of members for each group, and `recover` waits for it.
