# B399: a restart without the share silences a peer's report of a clone

**State: open. No fix has been tried.** It was found by following the first advice of [B396](bug-396-a-new-witness-revives-originals.md)'s refusal.

**How it shows.** Two of a shard's nodes and the directory lose the share, and run on. Clones of the two confirm a write with the third node, which then tells the originals. They stop answering. They were restarted, another witness was named, and they served the old value. That happened in two runs of four. The others, and two without the last step, read the new value, so it depends on a race that is not yet understood.

**Cause,** by reading. A report has only a serial, and serials follow the clock, so a new start is above it. The directory never heard of the clones, and vouches for the disks. A start that cannot read the witness then [goes on](bug-341-directory-vouches-alone.md).

**A fix to try.** A hello could carry the whole mark, which `RestartCheck` would compare with the disk as it does the witness's. A folder from a copy of the cluster must then not make live disks old, so it could cause only a doubt, as a stale record does.
To keep the process's doubt in a file would not do: the witness would end it, since the new start is the latest there.

**Test.** `replaced-originals-restart.py` is expected to fail, though it often misses that race.
