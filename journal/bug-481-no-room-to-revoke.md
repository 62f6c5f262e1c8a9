# B481: at the limit of rules, a command could not be taken away

**Found by** an independent test. With 256 KiB of rules, `SETUSER u -del` was refused. So was `resetkeys` for a default user that had never been changed.

**Cause.** A rule such as `-del` makes the user's line longer. The default user's line counted in full as soon as it differed from the first.

**Fix.** Rules that take a command away are not counted, and the default user counts only for what it has grown by. So no revocation makes the count larger.

**Not chosen.** To let a revocation pass the limit. The output of `acl list` could then not be set again.

**Cost.** The users can be larger than 256 KiB, by at most one rule for each command and category, which is about 1 KB for a user. A directory of 305d4910 counts those rules, so while it leads such a cluster it takes only changes that end below its limit, and `DELUSER`.

**Test.** `ClientAccessTest.atTheLimitOfRulesAnyRightCanBeTakenAway`.
