# B347: an orderly stop made redis-py run a very long pipeline twice

**Found by** an independent test of the fix of B332. 300,000 `INCR`s met a `SIGTERM` and a restart, and the first ran twice.

**Cause.** A stopping node served for 2.5 s, however much was unparsed. The rest could not be refused and read by 4 s, so the connection was cut, and redis-py sent everything again.

**Fix.** Serving ends sooner, by the estimated time to refuse what is unparsed and to read the refusals. If even that cannot be done by 4 s, as with 120,000 commands, the node answers what it has parsed, and then sends a line that is not RESP. redis-py resends after a broken connection, but not after a protocol error. This takes the same time at any length: with 600,000 `INCR`s, the stop took 0.4 s.

**What failed.** Earlier and quicker refusals alone. They only moved the limit to about 300,000 commands.

**Not chosen.** To serve all of it, which would make such stops slow as a rule. [A stop waits longer](bug-372-stop-between-pieces.md) only for a client that has yet to read the line. Or to refuse such pipelines always, though they are safe without a stop.

**Cost.** More of a long pipeline is refused at a stop. The caller of a very long one gets `InvalidResponse`, and does not learn which part ran.

**Tests.** `OrderlyCloseTest.aVeryLongOneIsRefusedAtOnceSoThatItsRepliesCanBeRead` and `oneOfRedisPyThatCannotBeRefusedInTimeEndsInAnErrorOnWhichItDoesNotResend`.
