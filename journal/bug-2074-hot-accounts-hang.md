# Debits of a hot account with little money hung

**Found by** an independent test. On five nodes with round trips of 30 ms, at 1,500 transfers a second, requests waited up to 12 s, and at 40 ms some were never answered. With rich accounts none waited over 0.4 s.
It is probably also what left transfers unanswered on [768 machines](full-size.md#what-stands-in-the-way) (B860). That run has not been repeated.

**Causes.** A debit is declined only at a moment when the money is spent, and no credit can have committed unseen. Three things kept that moment from coming.

1. Each copy of a waiting debit had the money reserved. Its attempt then aborted, and gave the money back.
2. A drain holds the votes of younger credits back. But after 200 ms their other shards asked for those votes, and were told, and the shard itself found their decisions out. So no drain lasted longer, while at 50 ms one needs about 300. Reads starved for the same reason.
3. A coordinator gave up after 1.5 s without a word. Its waiter was then the oldest, and had the money reserved for nobody.

**Fix.** An id has one place in the queue (`FundsPlaces`), and a copy is sent to look for its twin. A vote that a drain holds back is told only to a wound or a withdrawal, and its shard asks nobody meanwhile.
A coordinator that stops waiting aborts its read (`FundsRound`). All three only delay or refuse, so votes, floors and declines are as before. [The designs that lost](one-place-for-a-debit.md) have a page of their own.

A debit that waits for the lock now counts among what a drain waits for. It could wait for a credit that the drain held back, and only the peers' questions had ended that.

**Cost.** `AwaitFunds` carries the id. If a coordinator dies just after its debit was told to go ahead, a resend of that id waits for up to 200 ms.

**Tests.** `ShortAccountsTest` runs the ledger in virtual time. Without the fix its p99 is 1,744 ms at a round trip of 30 ms and 11,272 at 50, where twice that of rich accounts is 308 and 737.
`QueueRules` holds every check of a participant to the first two rules, and the traces `each-copy-gets-the-money` and `question-frees-a-held-vote` keep those bugs.
`FundedTransactionTest.aDebitThatIsGivenUpLeavesTheQueue` and `coordinator.refines.funds-given-up` cover the third.
