# B274: `off` ended no login if the same command had `on`

**Found by** an independent test. After `SETUSER u off resetpass >new on`, a login with the old password still read.

**Cause.** `UserList.with` compared only the states before and after.

**Fix.** A user gets a new epoch whenever `off` is among the rules. `reset` includes it.

**Cost.** Setting a line of `acl list` again ended that user's logins, since it begins with `reset`. That became [B480](bug-480-reset-ends-logins.md).

**Test.** `ClientAccessTest.offAndAResetThatDropsAPasswordEndLogins`.
