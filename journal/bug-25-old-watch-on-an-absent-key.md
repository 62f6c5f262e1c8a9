# `EXEC` was null for an absent key that nobody had touched

**How it showed.** A client watched an absent key for longer than the retention time. Nothing touched the key, and `EXEC` returned null.

**Cause.** A shard forgets deleted keys, so it cannot tell whether such a key was set and deleted meanwhile. `Judge` called that a touch.

**Fix.** It now refuses the part, and `EXEC` answers `-TRYAGAIN`, which is true. Null is given only where the shard has proof of a touch.

**Test.** `JudgeTest` tries every history of nine steps, and now also demands that a declined watch was touched. That fails without the fix. The model
shares the judge, so no check could have found this.

**Cost.** A watch of that age whose key was deleted, and the deletion forgotten, gets `-TRYAGAIN` too, where it got null.
