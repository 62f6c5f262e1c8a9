# B259: `AUTH` overtook a change of users, and survived an aborted `EXEC`

**Found by** an independent test, by comparison with Redis. Behind a pipelined change of password, the old one worked and the new one did not. A queued `AUTH` took effect though its `EXEC` aborted, and a forbidden `EXEC` left the connection inside `MULTI`.

**Cause.** A login was carried out as it was parsed, and all else in its turn.

**Fix.** A request that can change how the next is judged is a barrier: nothing behind it is parsed until it is answered. Those are a login, an `EXEC` with a queued login, and all that the socket answers itself, such as `ACL SETUSER`. The rest of the read is kept unparsed.
A queued login happens when its `EXEC` is answered with an array. An `EXEC` that may not run goes to the connection as a `DISCARD`, and is answered `-EXECABORT`.

**Not chosen.** Judging requests in `Connection` would put users, passwords and a table that other threads change into a checked machine.

**Cost.** A pipeline waits for one local round trip at each login.

**Test.** `RandomPipelinesTest.everyReplyIsThatOfItsTurn`.
