# B346: a nameless client that opened with PING was taken for Redisson

**Found by** an independent test of the fix of B249. node-redis 4.5 called `ping()`, and then sent 8,000 transactions at once. 7,823 were refused. Before that fix, none was.

**Cause.** Redisson gives no name, so it was known by its opening `PING`.

**Fix.** It is known by two. `BaseConnectionHandler` sends the first. Its reply starts `PingConnectionHandler` on the same thread, which sends the second before the pool has the connection. One setting turns on both, so no Redisson that was recognised is missed now. A stand-in server saw both on all 51 connections of Redisson 4.8, of which 26 followed a break. A `PING` that is refused does not count, so a program may poll until the node is ready.

**What remains.** A nameless program that has a `PONG` and pings again, before any data command, sends just what Redisson does. No server can tell them apart, so both get the same replies, and refusing the one in time refuses the other. It gets truthful refusals, where a missed Redisson would run writes twice. `CLIENT SETINFO LIB-NAME` avoids that. `two-pings-are-taken-for-redisson.py` shows it, and is expected to fail.

**Test.** `ClientTimerTest.anyOtherIsNotRefusedForItsLength`. `DefaultSettingsTest` shows that the real Redisson is still recognised.
