# B372: an orderly stop made redis-py run the start of an ordinary pipeline twice

**Found by** an independent test of the fix of B332. With 16 threads and pipelines of 1,000 `INCR`s, counters held 1,140 to 1,715 after a restart.

**Cause.** redis-py writes a pipeline in pieces of just over 6,000 bytes, which end between commands. Another thread may run between two. The node had answered all that it had, took that for the pipeline's end, and closed. redis-py sent everything again.

**Fix.** Nothing shows a pipeline's end. So the node ends the connection with [the line on which redis-py gives up](bug-347-stop-reruns-a-long-pipeline.md). After a large piece, it first serves on until the client is quiet, for up to 2.5 s. A connection is spared if it has sent no plain write, or has been silent for 5 s after a small piece.

**What failed.** Taking any small piece for the last. A second test ran an `INCR` twice that stood before an `MGET` of 500 keys: redis-py also writes what it has before a large request.

Ending once the line was acknowledged and 100 ms were quiet failed too. redis-py reads only once it has written all. Beside eight busy threads, its next piece came after the process had ended and met a reset, so it resent: 200,000 `INCR`s left 201,206. Now the node throws input away until the client closes, or the 5 s end. It warns if the client wrote on and has not closed.

A limit of 5 s was still too short for that test's programs. Now a stop waits up to 60 s for a library that has sent a plain write, as long as it writes or reads at least every 5 s. With redis-py 7.4 writing one pipeline for 15 s, the stop took 14.6 s and nothing ran twice.

**What remains,** and why no stop that ends can cure it. A program that stands still amid a pipeline has sent the same bytes as one whose pooled connection lies idle. Once the process has ended, the kernel answers its next piece with a reset. redis-py takes every failed write for a reason to resend, before it has read anything. The copy equals a new pipeline, and may go to another node. So the only safe stop waits until every idle pool has closed, which may be never. A service manager then kills the node, and that is [B261](bug-261-resend-on-a-new-connection.md). Any other limit than 5 s and 60 s only moves the case.

**Not chosen.** To close only after a long run of refusals. A thread can be held up for longer than any run.

**Cost.** Under such load a stop takes 3 s in place of 0.8 s, and over 5 s if a connection that got the line lies idle. It takes over a minute if a client writes on for that long, where 10 s were promised. The systemd unit now allows 80 s. If the pipeline had ended, the pool of redis-py finds the line and connects again. With RESP3, or if the line comes just too late, it does not, and the next command fails once, with no effect.

**Tests.** `OrderlyCloseTest.soDoesOneThatMayStillBeArriving`, `aStopWaitsForRedisPyToReadThatItsPipelineIsCut`, `aStopGoesOnWaitingWhileRedisPyWritesItsPipeline` and `whileItsPiecesKeepComingItIsServed`. The finder's program ran through eight stops with redis-py 7.4. `stalled-pipeline-runs-twice.py` shows what remains, and is expected to fail.
