# B370: a search with a full heap can collect garbage without end

**Found by** `CheckAndReplayTest.aHeapThatIsTooSmallEndsAsInconclusive`, which once ran for 12 minutes and over 17,000 full collections. Six more runs of its command ended in 9 s.

**Reproduced** by trying twelve sizes of heap. With 50 MB the same command made 254 full collections, where most sizes make 3 to 7. The number of processors plays no part.

**Cause.** At 306,000 states the table of states grows to 10.5 MB. That does not fit in the old generation, which is 70% full, but it fits in eden with a few kilobytes to spare.
The parallel collector then collects the whole heap each time those are used, and throws no `OutOfMemoryError`. The heap counted as full only with the old generation over 90%.

**A first fix,** by reasoning, counted what survives in the young generation. That was right, but a search looks only at every eighth block, which can be thousands of collections away, and a deep search never looked.

**Fix.** A table asks for its room before it is made. The watchdog also ends any search whose heap has been full at six readings in a row. Six runs with 48 to 52 MB then made 2 or 3 full collections each.

**Cost.** One full collection when a table grows in a heap that is nearly full. A deep search that would have crawled on in such a heap is `inconclusive`.

**Test.** `FullHeapTest` builds that heap exactly. Both its cases fail with the first fix alone.
