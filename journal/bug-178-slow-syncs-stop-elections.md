# B178. With slow syncs no election ever ended

**How it showed.** Three nodes whose syncs took 250 ms were `healthy` until their leader was killed. The other two then elected nobody in 60 s, and `status` advised `recover`. With syncs of 120 ms under load, a shard had no leader for two minutes.
An independent test of the core found it.

**Cause.** A replica votes only in the act of entering a term. A candidate syncs its term before it asks, and meanwhile a voter's timer fired and it polled for that same term. The candidate answered that the poll was outdated,
so the voter entered the term without voting, and then ignored the request. Nothing lengthened that voter's timer.

**Fix.** A candidate does not answer a poll for the term in which it stands.

**Test.** `GuestElectionTest.aCandidateWithASlowDiskDoesNotUseUpItsVotersVote`.

**Cost.** A voter that has missed the request learns of the term only when the candidacy ends. After seven failed terms in a row, a replica waits 8 to 16 s before it tries again, where it used to wait 2 to 4 s.

**Review.** An independent test found that elections ended with syncs of 600 and 1,000 ms, and lost none of 425 writes, but in two of four runs did not end with 1,500 ms. The longest wait was shorter than two such syncs, and is now four times as long
(`aCandidateThatKeepsFailingAllowsForTwoVerySlowSyncs`).
A second test then saw a new leader after 13, 20 and 36 s, with syncs of 1.5, 2.5 and 3.5 s.
