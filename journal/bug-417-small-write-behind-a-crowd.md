# B417: a small write was refused behind a crowd of wide requests

**Found by** `DeadlinesTest`, once its old demand was put back. Three hundred clients each send a request of 32 keys to a slow shard, and another client then writes one key. That write got `-TRYAGAIN`.

**Cause.** Clients take turns, so the write's came last. Wide reads once had a shorter limit than writes, and were refused in time to let it through. With [one deadline for all](request-deadlines.md), they all expire together.

**Fix.** At each tick, if a heavy request is next in a queue, its turn goes to a small one that has used half of its time. Each heavy request yields only once, so none starves. No client's own order changes.
A shorter limit for wide requests was not tried: the same test forbids refusing them within 1.3 s.

**Cost.** In a queue that is 750 ms long, a heavy request may wait for one more small one for itself, and for each heavy one ahead of it.

**Test.** `DeadlinesTest.aCrowdIsAnsweredWithinTwoSecondsThoughItsQueueMoves` demands that the write commits at its first try, behind each of three kinds of crowd.
