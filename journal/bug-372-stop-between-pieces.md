# B372: an orderly stop made redis-py run the start of an ordinary pipeline twice

**Found by** an independent test of the fix of B332. With 16 threads and pipelines of 1,000 `INCR`s, counters held 1,140 to 1,715 after a restart.

**Cause.** redis-py writes a pipeline in pieces of just over 6,000 bytes, which end between commands. Another thread may run between two. The node had answered all that it had, took that for the pipeline's end, and closed. redis-py sent everything again.

**Fix.** Only a smaller piece shows the end. After a larger one, the node serves on until the client is quiet, for up to 2.5 s. Silence proves nothing either, so it then ends the connection with [the line on which redis-py gives up](bug-347-stop-reruns-a-long-pipeline.md). A connection that has sent no plain write is spared.

**Not chosen.** To close only after a long run of refusals. A thread can be held up for longer than any run.

**Cost.** Under such load a stop takes 3 s in place of 0.8 s. If the pipeline had ended, the pool of redis-py finds the line and connects again. With RESP3 it does not, and the next command fails once, with no effect.

**Tests.** `OrderlyCloseTest.soDoesOneThatMayStillBeArriving` and `whileItsPiecesKeepComingItIsServed`. The finder's program ran through eight stops with redis-py 7.4.
