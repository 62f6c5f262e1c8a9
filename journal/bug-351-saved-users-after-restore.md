# B351: After `restore`, the saved users could not be set again

**Found by** an independent test of the fix of B266. The list had `default on nopass %R~rates:*`. `acl` stopped at that line, and the users after it were missing.

**Cause.** The restored cluster is secure, and a secure node refuses a default user that is on and has no password.

**Fix.** When a line of `acl list` gets that refusal, `acl` sets its rules with `off`, says so, and goes on. That is how a secure node takes such a user anyway.

**Not taken.** Accepting the line at the node would say OK to a grant that has no effect. Restoring as an open cluster would serve every key until the users are set.

**Cost.** Clients without a login need `up --insecure` and `acl setuser default on`.

**Test.** `AclVerbTest.aListWithAnOpenDefaultUserIsSetWhereClientsMustLogIn`.
