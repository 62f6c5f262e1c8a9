# B348: the Java client's read of a free key starved

**Found by** an independent test of the fix of B328. Twenty threads read a held key together with a free one. Another thread's read of the free key alone threw after 30 s.

**Cause.** A refused `MGET` marks all its keys, and only one read of a marked key is sent at a time. The doomed reads took that turn one after another, and each marked the free key again.

**Fix.** A read first tries each of its marked keys in a request of its own, and is sent only once all have answered. So the first such try clears the free key, and no doomed read marks it again.

**Rejected.** Letting a read of fewer keys pass the one that is waiting. A read of two free keys, each marked by a different doomed read, would still starve.

**Cost.** One more round trip for the first read of a key that has become free, and a request for each marked key.

**Test.** `BlockedKeyTest.aFreeKeyThatIsReadWithItDoesNotStayBlocked`.
