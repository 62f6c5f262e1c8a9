# B332: an orderly stop made redis-py run answered writes twice

**Found by** an independent test. One pipeline of 30,000 `INCR`s met a `SIGTERM` and a restart. It returned normally, and thousands of keys held 2.

**Cause.** The node hung up with the rest of the pipeline unread, and redis-py sent all of it again.

**Fix.** That of [B251](bug-251-stop-tears-a-multi.md): the node serves a pipeline to its end, and refuses what is left of it after 2.5 s. One that is too long even to refuse by 4 s is still cut.

**Test.** `OrderlyCloseTest.aPipelineThatHasBegunGetsAllItsReplies`.
