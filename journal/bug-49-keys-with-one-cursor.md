# Keys with one hash made `SCAN` stop a leader, and `FLUSHALL` kill nodes

**How it showed.** A client stored 131,072 legal keys with one slot and one FNV-1a hash, which took seconds to compute. Any `SCAN` then made the shard's
leader restart, and `FLUSHALL` ran nodes out of heap.

**Cause.** A page cannot end among the keys of one cursor, so it doubled without limit. Collisions of FNV-1a can be chained, so their number is free.

**Fix.** A cursor now has 32 bits of the key's SHA-256, so each further key of a crowd costs about 2^32 hashes. Keys of up to four bytes keep FNV-1a, since
there are too few of them to make a crowd. And a page stops doubling at 4,096 rows. A scan that needs more gets `-TRYAGAIN`, and harms no node.

A hash with a secret key would be stronger. But the key would have to reach every place that names a row, the models and the loader among them.

**Tests.** `ParticipantTest.keysThatCollideUnderACheapHashDoNotShareACursor` and `aScanNeverLoadsAllOfAGreatCrowdOfKeysWithOneCursor`. The older test of two
keys that share a cursor has a new pair, and is otherwise the same.

**Cost.** Rows have new names, so the folders' format has a new number, and older folders are refused. Naming a row takes a SHA-256 of its key. That was
not measured.

**What remains.** Some 10^13 hashes still buy a crowd that `SCAN` and `FLUSHALL` cannot pass until its keys have been deleted and forgotten.

**Review.** An independent review ran both scripts again, and saw each of the two tests fail without its half of the fix, which nobody had tried. It found nothing by reading.
