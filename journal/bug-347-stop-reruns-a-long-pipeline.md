# B347: an orderly stop made redis-py run a very long pipeline twice

**Found by** an independent test of the fix of B332. 300,000 `INCR`s met a `SIGTERM` and a restart, and the first ran twice.

**Cause.** A stopping node served for 2.5 s, however much was unparsed. The rest could not be refused and read by 4 s, so the connection was cut, and redis-py sent everything again.

**Fix.** Serving ends sooner, by the estimated time to refuse what is unparsed and to read the refusals. With 80,000 commands, it ends at once.

**Cost.** More of a long pipeline is refused at a stop.

**What remains.** A pipeline whose refusals alone take over 4 s to make and read is still cut, as in a crash (B261). The 300,000 needed the quicker refusals of [B355](bug-355-redisson-reads-refusals-slowly.md) too, and are near the limit.

**Test.** `OrderlyCloseTest.aVeryLongOneIsRefusedAtOnceSoThatItsRepliesCanBeRead`.
