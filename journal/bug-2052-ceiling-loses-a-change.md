# B2052: conformance passes a wrong run, since `ceiling` loses a change

**Found by** an independent test. A real node gave one ticket out twice. The model's step got the ticket from a `SpillableMap`, called `ceiling`, and then marked the ticket.
With 100 requests between the two, conformance said FAIL. With 60,000 it said PASS.

**Cause.** `DiskBackedMap.ceiling` wrote every changed value to disk and took it for saved, though the step still held it. The value later left memory without being written again. The same happened to a value that the step had just `put`.

**Fix.** One flag had two meanings, and is now two. `ceiling` needs only the keys, so it writes what was put or removed since the last call. A value that was put, or handed out to be changed, is always written when it leaves memory.
Keeping the one flag set would have made each `ceiling` write every such value again.

**Cost.** A value that is put before a `ceiling` is written once more. One that is only got is no longer written by `ceiling`. Neither was timed.

**Test.** `DiskBackedMapTest.aChangeInPlaceAfterACeilingIsKept`.
