# B173. `locate` gave the wrong slot for a key that the locale could not decode

**How it showed.** Under `LC_ALL=C`, `locate café` exited with 0 and named slot 13531. The key's slot is 5735. An independent test of the clients' side found it.

**Cause.** The JVM decodes its arguments by the locale, and puts U+FFFD for bytes that make no sense in it. `locate` hashed the UTF-8 of that text.

**Fix.** It encodes the key by the locale again, which gives the bytes that it was passed. If any were replaced, it exits with 2 and says which locale to set.

**Test.** `VerbsTest.locateRefusesAKeyThatTheLocaleHasGarbled`. On a cluster, the first case is now refused, and gives 5735 under `LC_ALL=C.UTF-8`.

**Cost.** A key that really contains U+FFFD is refused too, since the two cannot be told apart.

**Review.** An independent test tried both locales, and found no fault.
