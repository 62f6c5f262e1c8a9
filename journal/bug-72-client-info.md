# B72: `client_info()` of redis-py failed

**How it showed.** Version 4.3.4 raised `KeyError`.

**Cause.** It converts fourteen fields of `CLIENT INFO` to numbers, and twelve were missing.

**Fix.** They are there now. The node does not keep those figures, so they are constants, as `docs/wire.md` says.

**Test.** `FrontDoorTest.clientInfoHasEveryFieldThatRedisPyReadsAsANumber`.

**Cost.** None.

**Review.** An independent review reran the script with redis-py 4.3.4, which passes, and tried nothing else.
