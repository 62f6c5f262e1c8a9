# B252: an orderly stop, and `remove`, dropped the replies of applied writes

**Found by** independent tests. After `SIGTERM`, 356 `INCR`s of a slow reader had taken effect, and it had 209 replies. After `remove`, most connections ended with no reply to a write that had run.

**Causes.** A stop counted a reply as delivered once the kernel had it. The client's next bytes then met a closed socket, and the reset threw the unsent replies away. A removed node simply halted, and so did one that got `SIGINT` or `SIGHUP`.

**Fix.** After shutting its output, a connection counts as done only when the client has closed, or its kernel has acknowledged the end of the output and it has stopped sending. Removal and the other two signals take the same way as `SIGTERM`.

**Not chosen.** Waiting only for the client's close would make every stop take 5 s, since an idle connection in a pool is never looked at. Without epoll the acknowledgement cannot be seen, and the node waits only for silence.

**Cost.** A stop waits for slow readers, for up to 5 s.

**Tests.** `OrderlyCloseTest.aStopWaitsForRepliesThatAreStillInTheKernel`, and `RollingRestartTest.soIsEachWriteAtANodeThatIsRemoved`.
