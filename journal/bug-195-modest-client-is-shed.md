# B195. A client with twenty calls open was shed for the load of others

**How it showed.** With twelve busy loops on its two cores, `LostCoordinatorTest` got `-TRYAGAIN` for one of its first twenty writes, in two runs of four. The test had once been taught to send them again, and an independent review found it weaker for that.

**Cause.** The background load was more than the machine could do, so it was shed, and it sent its ids again. The coordinator then shed every client whose oldest call had waited for 300 ms, however little that client had asked for.
On so slow a machine twenty wide writes take a second even in their fair turns. One refusal came after 324 ms. It cured nothing, since that client was sending no more.

**Fix.** A client with at most 32 requests waiting is not shed, unless more than 32 clients wait at that coordinator. So at most 1,024 requests are spared, and a crowd of small clients is shed as before.

**Tests.** `OverloadTest.norIsTheModestOneRefusedWhereAllIsSoSlowThatItsFewCallsWaitLong` fails without the fix, and `butAGreatManyModestOnesAre` guards the exception.
`LostCoordinatorTest` is as it first was. Under the same twelve loops it passed six runs of six, and its twenty writes took 1.1 to 3.2 s.

**Cost.** Under overload such a client waits for its turns, where it used to be refused early. It is still refused if its queue stands still for 4 s, or if the queues are full. The overload benchmark was not run again.

**Review.** An independent review overloaded one node of three with slow syncs: up to 60 connections, ids sent twice, values of 300 KB, and 7 s without a majority. No sum was wrong, every call had its reply, and the node stayed within 1.6 GB.
Beside four connections with 1,500 calls open, ten with 20 were refused 13 times, and 1,162 times with `few` set to 0. The four were shed both times. Where all wrote the same few keys, modest connections were still refused often; the review did not find out why.
Only calls in the coordinator's queues count as waiting. Four connections with 1,500 calls open and an `ECHO` after each were not shed, and waited up to 98 s. The likely cause is that each had one call there at a time; that run was not repeated without the fix.
The code bears that out. `ECHO` keeps its order against everything, as `docs/wire.md` says, so such a connection runs one `TXN` at a time, and its last call waits for 1,499 commits of its own.
It adds no more load than a client without a pipeline, so shedding it would cure nothing. We left it as it is, and did not repeat the run.
