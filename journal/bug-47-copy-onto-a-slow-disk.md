# A copy onto a slow disk started again for ever

**How it showed.** An empty node whose table files were written at 8 MiB/s had to copy 400 MiB. It gave up 9 copies in 200 s, and finished none.

**Cause.** A node whose storage is behind drops its peers' messages, chunks included. After five tries the copy was given up, and the next began at the first key.

**Fix.** The next copy goes on at the key where the last one stopped, if the table has not changed in between and no chunk so far is older than the new copy needs. That is the same as
receiving the earlier chunks again, which a copy has always allowed.

**Tests.** `PacingTest.aCopyThatIsGivenUpAfterEachChunkStillEnds` failed before the fix, and its neighbour has the two cases that must begin again. `table.safety.deep` must now reach a resumed copy.
The script that showed the bug passes.

**Cost.** None was measured. A restart of the copier still begins its copies again, and so does a leader that has cut its log beyond the copy's first chunk.

**Review.** An independent review followed every step that changes the table between two copies, and found that each forgets the earlier chunks. The script passes.
