# B25, first half: `EXEC` ran unprotected after a `WATCH` that was refused for its size

**How it showed.** A `WATCH` with a key of 1,025 bytes, or with 70,000 keys, got an error. A client that pipelined its `EXEC` then wrote
without any protection.

**Cause.** Only the connection's own limit of 1,000 keys was remembered. The limits of the reader and of the parser made a plain refusal, which
no longer said what the command had been.

**Fix.** The reader keeps the name of a request that it skips. A `WATCH` that is refused there or in the parser becomes `Call.RefusedWatch`, and
the connection aborts the next `EXEC` with that error.

**Test.** `FrontDoorTest.execDoesNotRunWithoutAWatchThatWasTooLargeToRead` breaks each of the four limits.
`CommandTableTest.aKeyOrAnIdMayHaveAKibibyte` now expects the new type of refusal for `WATCH`, at the same lengths.

**Cost.** None.
