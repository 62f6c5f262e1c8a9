# B480: setting a user again, unchanged, ended its logins

**Found by** an independent test. After the output of `acl list` was set again, default Redisson got `-NOAUTH` for about a minute. It logs in only on a new connection. With Redis and with 305d4910, its connections go on working.

**Cause.** The fix of [B274](bug-274-off-and-on.md). `reset` stands for `off` and three more rules, and every `off` ended the user's logins. Each line of `acl list` is set with `reset`.

**Fix.** The rules now show which `off` is a part of `reset`. That one ends logins only if the user stays off, or loses a password or `nopass`. An `off` that the operator wrote always ends them. A login that goes on has the new rights, and what it has waiting is refused if it lost any.

**Not chosen.**

- To leave `off` out of `reset` when `on` follows. Logins with a replaced password would go on, which is B274.
- To end each login whose own password is gone. `<old` ends none in Redis or in 305d4910, and operators rotate passwords that way.
- A single rule `reset`. A directory of 305d4910 would ignore it, and keep the user's former rights.

**Cost.** `reset` no longer ends a login whose password an earlier command removed. `off on` does. While nodes of 305d4910 still run, a `reset` that one of them parses ends logins as before.

**Tests.** `ClientAccessTest.aResetThatKeepsThePasswordsKeepsLogins`, and `offAndAResetThatDropsAPasswordEndLogins` for what must still end them.
