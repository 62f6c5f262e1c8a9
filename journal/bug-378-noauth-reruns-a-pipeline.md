# B378: setting the users again made redis-py run writes twice

**Found by** an independent test. `acl < users.acl`, with nothing changed, ran beside pipelines of 10,000 `INCR`s. They returned normally, and left up to 16,715.

**Cause.** Since B274, `reset` ends a login, and the rest of the pipeline got `-NOAUTH`. redis-py takes that for a broken connection. It logged in with the same password, and sent the whole pipeline again.

**Fix.** Once redis-py has sent a plain write, it never gets `-NOAUTH`. It gets [the line on which it gives up](bug-347-stop-reruns-a-long-pipeline.md), and hangs up. Its next connection logs in afresh. redis-py 7.4 ran nothing twice when its user was turned off and on amid a pipeline.

**What failed.** The first fix logged redis-py in again if its password still held. It still resent if the user came back within its retries, and that fix [ran half a `MULTI`](bug-403-half-a-refused-multi.md). It is gone.

| Not taken | Why |
|---|---|
| `reset` keeps the logins if the passwords are the same | A login by a password that was removed earlier would outlive it |
| Another word than `-NOAUTH` | A client that fetches new passwords would keep its dead connections for ever |

**Cost.** When a login ends, even by setting the same users again, the next command on each such connection raises `InvalidResponse`, and is not retried.

**Test.** `NoResendTest.theEndOfALoginIsNoReason`.
