# Two wrong answers of `EXEC`

## `EXEC` ran unprotected after a `WATCH` that was refused for its size

**How it showed.** A `WATCH` with a key of 1,025 bytes, or with 70,000 keys, got an error. A client that pipelined its `EXEC` then wrote
without any protection.

**Cause.** Only the connection's own limit of 1,000 keys was remembered. The limits of the reader and of the parser made a plain refusal, which
no longer said what the command had been.

**Fix.** The reader keeps the name of a request that it skips. A `WATCH` that is refused there or in the parser becomes `Call.RefusedWatch`, and
the connection aborts the next `EXEC` with that error.

**Test.** `FrontDoorTest.execDoesNotRunWithoutAWatchThatWasTooLargeToRead` breaks each of the four limits.
`CommandTableTest.aKeyOrAnIdMayHaveAKibibyte` now expects the new type of refusal for `WATCH`, at the same lengths.

**Cost.** None.

## `EXEC` was null for an absent key that nobody had touched

**How it showed.** A client watched an absent key for longer than the retention time. Nothing touched the key, and `EXEC` returned null.

**Cause.** A shard forgets deleted keys, so it cannot tell whether such a key was set and deleted meanwhile. `Judge` called that a touch.

**Fix.** It now refuses the part, and `EXEC` answers `-TRYAGAIN`, which is true. Null is given only where the shard has proof of a touch.

**Test.** `JudgeTest` tries every history of nine steps, and now also demands that a declined watch was touched. That fails without the fix. The model
shares the judge, so no check could have found this.

**Cost.** A watch of that age whose key was deleted, and the deletion forgotten, gets `-TRYAGAIN` too, where it got null.

**Review.** An independent review ran both scripts again, and read the judge for watches on present, deleted and forgotten keys. It found no wrong answer.
