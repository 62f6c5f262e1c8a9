# B2033: a `SearchingValidator`'s late excerpt does not replay

**Found by** an independent test. If the violation came after 200 entries, `replay` refused the excerpt, since it named a class that is no part of a model.

**Cause.** By then the validator held copies of its model, whose hash sets and maps are the checker's stand-ins.

**Fix.** An excerpt names the JDK's class for each stand-in. So the list of classes that a file may name has not grown.

**Test.** `ViolationExcerptTest.aLateOneReplaysThoughTheModelHasBeenCopied`.
