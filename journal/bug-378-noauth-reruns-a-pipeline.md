# B378: setting the users again made redis-py run writes twice

**Found by** an independent test. `acl < users.acl`, with nothing changed, ran beside pipelines of 10,000 `INCR`s. They returned normally, and left up to 16,715.

**Cause.** Since B274, `reset` ends a login, and the rest of the pipeline got `-NOAUTH`. redis-py takes that for a broken connection. It logged in with the same password, and sent the whole pipeline again.

**Fix.** If a connection has named itself redis-py, and its password logs in under the new users, `LoginRenewal` logs it in again. That gives it nothing that it would not have taken by itself. Requests that were waiting are still refused, with a word on which it does not resend.

| Not taken | Why |
|---|---|
| `reset` keeps the logins if the passwords are the same | A login by a password that was removed earlier would outlive it |
| Renewing every client's login | The guide promises that `off` and `reset` end them |
| Another word than `-NOAUTH` | A client that fetches new passwords would keep its dead connections for ever |

**What is left.** It still resends if it gets `-NOAUTH` and can log in before its retries end: if the user is turned on or made again within those seconds, or a credential provider has the new password. The safe settings prevent that. `user-off-and-on-runs-twice.py` shows it, and is expected to fail.

**Cost.** A node keeps each connection's password in memory.

**Test.** `LoginRenewalTest`.
