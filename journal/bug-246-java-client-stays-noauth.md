# B246: the Java client stayed `NOAUTH`, and called a committed payment rejected

**Found by** an independent test. A user was turned off and on again. Its client made no more payments, and threw "rejected without effect" for one that had committed.

**The causes.** The client kept a connection after every error reply, and only a new one logs in. And it took any error that it did not know for proof of no effect, unless a copy of the same call was in doubt. Copies of earlier calls and of other processes did not count.

**The fix.** `NOAUTH` closes the connection. `commit` throws only for what every copy gets: `IDREUSED`, and an `ERR` of syntax or size. Every other error is resent until the patience ends, and gives `Unknown`. That covers `NOPERM`, which had the same fault.
One `ERR` depends on the time: a deadline that is too far off comes nearer, so a delayed copy may commit. That error ends in `Unknown` too. At first the client refused such ids itself, which was [B374](bug-374-java-client-denies-an-own-id.md).

**Rejected.** Throwing for `NOPERM` on a transaction's first call: it may have been stored, and sent by another process. Asking `TXN.STATUS`: the user may lack that right too, and its `UNKNOWN` does not exclude a copy on its way.
Returning `Unknown` at once: programs that ask again would spin.

**What it costs.** A transaction for which the user has no right now takes the client's patience, and gives `Unknown[reason=NOPERM …]` where it threw at once. A read by a user who is turned off takes that long to throw.

**Tests.** `JavaClientTest.aUserWhoIsRefusedLearnsNothingOfAPaymentUntilLetInAgain`, and the deadlines in `eachEndingHasItsOwnOutcome`.
