# B406: one paused program had the replies of all other libraries refused

**Found by** an independent test. Sixty connections of redis-py each wrote once and asked for 7 MB, and their process was paused. For as long as that lasted, another client got `-REFUSED` for a `GET` of 20 KB, and `-INDOUBT` for a `GETDEL`.

**Cause.** The fix of [B380](bug-380-readers-are-closed.md). The first comers could take all the memory for owed replies, and everybody else was then held to 16 KiB.

**Fix.** Behind that memory lies a reserve, an eighth of the clients' memory. One client may be owed only an eighth of what is left of it. So a crowd that stalls is refused while about seven times its replies' size is still free, and a client that reads gives its part back at once.

**Not chosen.** To close a client that has read nothing for 30 s would bring back B380: the paused program would send its writes again. To let one reply of any size through to each client has no bound, at 8 MiB for each of 10,000.

**Cost.** Owed replies can take seven eighths of the clients' memory, up from three quarters. Replies about as large as those of the stalled crowd are still refused until it reads or closes. A crowd that stalls in long pipelines of smaller replies can bring that size down to its own. `stalled-crowd-blocks-large-replies.py` shows the first, and is expected to fail.

**Test.** `NoResendTest.aCrowdThatStallsLeavesRoomForAClientThatReads`.
