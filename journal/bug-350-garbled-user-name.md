# B350: `acl` took a name that the locale had garbled

**Found by** an independent test. Under `LC_ALL=C`, `acl SETUSER crédit off` said OK and turned nobody off.

**Cause.** The JVM replaces the bytes of an argument that its locale cannot decode, and `acl` made a user of that name.

**Fix.** `acl` checks its words as `locate` checks a key, and exits with 2. Standard input is read as bytes, and needs no locale.

**Test.** `AclVerbTest.aNameThatTheLocaleHasGarbledIsRefused`.
