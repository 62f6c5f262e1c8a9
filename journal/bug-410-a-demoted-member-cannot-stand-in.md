# B410. A demoted member cannot stand in for a voter that dies

**State: open.** It is the cost of [demotion](local-restarts.md#a-member-that-stays-away), and an independent review listed it as a bug.

**How it shows.** Member C is cut off for over 12 s, and is demoted. B dies before C is promoted again. A and C have run throughout, and A has every commit, but the shard waits for B or for `recover --lost`. No data is lost.

**Cause.** The voters are A and B, and a promotion needs both.

**No rule among the three alone can cure it.** Suppose that A and C may go on without B, and take two runs.

1. A and C confirm a write. A's disk goes back to before that, which is one damaged disk and must be borne. A and B restart while C is out of reach.
2. C never returns, and A and B restart.

A and B have the same disks and hear the same in both. Demotion promises that they serve in the second, so they would lose a confirmed write in the first.

| Option | Why not |
|---|---|
| Never demote | A dead node and any later restart would stop the shard, which is likelier |
| Let only a member that kept running stand in | In the first run C did keep running |
| Trust A's disk mark to show that it went back | A snapshot from its last second passes, and so far no single disk can lose a write |
| Record the promotion in the topology first | On three nodes the directory has the same voters, and waits too |
| Let A record the promotion in the witness first, and have every election from disks read that | **This would be safe, and has not been built.** It needs a new kind of record, a restart that reads the witness even while the directory serves, and a third kind of quorum in elections and commits |

**Test.** [demoted-member-cannot-stand-in.py](../testing/known-issues/scripts/replication/demoted-member-cannot-stand-in.py) is expected to fail. `LocalRestartTest.aDemotedMemberMakesNoQuorumWithAVoterThatHasLostAWrite` has a case that a cure must still refuse.
