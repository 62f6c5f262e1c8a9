# B372: an orderly stop made redis-py run the start of an ordinary pipeline twice

**Found by** an independent test of the fix of B332. With 16 threads and pipelines of 1,000 `INCR`s, counters held 1,140 to 1,715 after a restart.

**Cause.** redis-py writes a pipeline in pieces of just over 6,000 bytes, which end between commands. Another thread may run between two. The node had answered all that it had, took that for the pipeline's end, and closed. redis-py sent everything again.

**Fix.** Nothing shows a pipeline's end. So the node ends the connection with [the line on which redis-py gives up](bug-347-stop-reruns-a-long-pipeline.md). After a large piece, it first serves on until the client is quiet, for up to 2.5 s. A connection is spared if it has sent no plain write, or has been silent for 5 s after a small piece.

**What failed.** Taking any small piece for the last. A second test ran an `INCR` twice that stood before an `MGET` of 500 keys: redis-py also writes what it has before a large request.

Ending once the line was acknowledged and 100 ms were quiet failed too. redis-py reads only once it has written all. Beside eight busy threads, its next piece came after the process had ended and met a reset, so it resent: 200,000 `INCR`s left 201,206. Now the node throws input away until the client closes, or the 5 s end. It warns if the client wrote on and has not closed.

**What remains.** A program that is still writing one pipeline 5 s after the stop began, or that had stood still for 5 s after a small piece. Both of that test's programs write for longer, and still resend. Waiting for them would break the promise that a stop ends in 10 s, and was not tried. To cover the one that stands still, every pooled RESP3 connection that has ever written would fail once at each restart.

**Not chosen.** To close only after a long run of refusals. A thread can be held up for longer than any run.

**Cost.** Under such load a stop takes 3 s in place of 0.8 s, and over 5 s if a connection that got the line lies idle. If the pipeline had ended, the pool of redis-py finds the line and connects again. With RESP3, or if the line comes just too late, it does not, and the next command fails once, with no effect.

**Tests.** `OrderlyCloseTest.soDoesOneThatMayStillBeArriving`, `aStopWaitsForRedisPyToReadThatItsPipelineIsCut` and `whileItsPiecesKeepComingItIsServed`. The finder's program ran through eight stops with redis-py 7.4. `stalled-pipeline-runs-twice.py` shows what remains, and is expected to fail.
