# B2099: a hold's money vanishes within one `TXN`

**Found by** an independent test. One `TXN` gave a hold of 200 a time of a minute ago, and then made a new hold of that name. The 200 never came back. As two `TXN`s, they did.

**Cause.** A hold ends only after the commit. [The cure of B891](expiry.md#what-an-independent-test-found) stopped later ops only after the time 0, though any past time means the same.

**Fix.** A vote may not depend on a clock, so the rule does not ask whether the time has passed. Once a transaction has set a hold's time, any op of it that would replace or delete that hold is false. The rule judges an op by its effect, so it has no list of ops.
`PERSIST` still makes it a plain key, which keeps the money.

**Not chosen.** To turn a past time into 0 at the front door would give a resend other ops than its first copy had.

**Cost.** Moving a hold's time and then deleting it, in one transaction, needs a `PERSIST` between the two.

**Test.** `ExpiryTest.aHoldIsNotReplacedByTheTransactionThatGivesItATime`.
