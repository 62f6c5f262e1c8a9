# B175. A node that joined kept its contact's `--allow-flush` for good

**How it showed.** A node joined while its contact ran with `--allow-flush`. Both were restarted without the flag, and `FLUSHALL` through the joined node still deleted every key. An independent test of the operator's tools found it.

**Cause.** A node that joins stores its contact's description, with all its settings, and starts from that ever after.

**Fix.** It stores that setting as off. The others are still taken over, which `docs/running.md` now says.

**Test.** `JoinedTuningTest`.

**Cost.** None.

**Review.** An independent test reran the script, and restarted a joined node with and without its own flag. It found no fault.
