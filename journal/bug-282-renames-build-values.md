# B282. Small `MULTI`s with `RENAME`s killed or stalled a node

**How it showed.** An independent test sent four `MULTI`s with `SETRANGE k 1048575 x`, `INCR k` and `RENAME k k` for 1,000 keys, and the node ran out of memory. 8,190 such pairs on one key held its thread for seconds.

**Cause.** A connection runs a transaction's writes to find out what each `RENAME` moves. Each `INCR` built the whole value, only to find that it is no number.

**Fix.** A value that is too long to be a number fails by its length.

That was not enough. 600 clients with seven pairs of `SETRANGE` and `RENAME` each still killed a node with 512 MiB: their reads were answered in one turn, and each built 7 MiB before any reached the coordinator.
So an `EXEC` that renames a patched key now reserves a megabyte for each such rename, up to eight, from an eighth of the heap, or is refused.
Sending the patches in place of the value was rejected unbuilt, since 128 patches and 128 renames would make 16,384 operations.

Two more ways to hold a thread were closed. A `GETRANGE` went through all of its transaction's patches, covered or not, and they are now kept disjoint.
A `MULTI` of 16,000 `INCRBYFLOAT`s near 1e308 took 1.3 s, and stripped the zeros of each sum by division.

**Tests.** `PatchCostTest.aValueThatIsTooLongForANumberIsNotBuiltToFindThatOut` and `NodeMemoryTest.hundredsOfSmallTransactionsThatEachBuildMegabytesKillNoNode`.

**Cost.** With the default heap, a node runs at most 192 renames of patched keys at once, however small their values.
