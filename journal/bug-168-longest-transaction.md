# B168. A `TXN` of 16,384 `ADDMIN`s was refused

**How it showed.** It got "request has more than 65536 arguments", though `docs/wire.md` allows that many operations. An independent test of the clients' side found it.

**Cause.** The reader's limit left no room for the command's name, its id and its deadline.

**Fix.** It allows four more words.

**Test.** `FrontDoorTest.aTransactionMayHaveTheMostOperationsOfTheLongestKind`.

**Cost.** None.

**Review.** An independent test tried both sides of the limit, and other oversized commands. It found no fault.
