# B172. A `SCAN` with a long pattern got past its cap

**How it showed.** With 1,000 keys of 1 KiB in the last shard, one `SCAN` with a pattern of 1,000 bytes took 0.5 s of an event loop. Beside 32 such clients, others got 16 pairs of increments done in 10 s, against 657. An independent test of the clients' side found it.

**Cause.** The front door lowers `COUNT` for a long pattern, since it matches every key that comes back. But the coordinator doubles its page after each short one, to get past deleted keys, and returned all of the last page. A few empty shards undid the cap.

**Fix.** The coordinator returns no more keys than were wanted, and the cursor of the first that it left out. It returns more only so as not to stop among the keys of one cursor.

**Test.** `CoordinatorTest.aScanGivesNoMoreKeysThanWereWantedThoughItsPagesHaveGrown`, and `aScanDoesNotStopAmongTheKeysOfOneCursor` for the exception. In the first case, run again, the others got 815 and 223 pairs done beside the two long patterns, against 682 beside a short one, and none waited for more than 0.1 s.

**Cost.** A whole scan may take more calls, and the keys that were left out are read again.

**Review.** An independent test made 47 full scans under faults and splits. No key was missed or doubled, and no reply was over its count.
