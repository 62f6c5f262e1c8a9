# B2278: a plan that is verified in a static initializer confuses its constants

**Found by** an independent test of [the second fix of B2193](bug-2193-plan-confuses-constants.md), which brought it. A class declared two constants that look alike, and verified a plan in its initializer. The plan was about a piece with one, and was accepted with a check of the other.

**Cause.** `StaticObjects` followed only the fields of classes whose initialization had ended.

**Fix.** It also follows those whose initializer is on the thread's stack.

**Cost.** One walk of the stack for each object that is asked about.

**Test.** `PlanConstantsTest.norThatTheirClassIsStillBeingInitialized`.
