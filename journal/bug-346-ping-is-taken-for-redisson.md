# B346: a nameless client that opens with PING is taken for Redisson

**Open.**

**Found by** an independent test of the fix of B249. node-redis 4.5 called `ping()`, and then sent 8,000 transactions at once. 7,823 were refused. Before that fix, none was.

**Cause.** Redisson gives no name, so `ClientTimer` knows it by its opening `PING`, and refuses what has not run 2.25 s after its arrival. Another nameless client may open with the same bytes.

**Why it stays.** We know of no narrower sign that Redisson gives under all its settings, and none was tried. A Redisson that is missed runs writes twice, while a client that is mistaken for it only gets truthful refusals. So the old bug was worse.

**To avoid it,** send `CLIENT SETINFO LIB-NAME`, or a data command before the first `PING`.

**Test.** The known issue `clients/ping-makes-bulk-load-refused.py`, which is expected to fail.
