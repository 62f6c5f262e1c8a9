# B2097: a FLUSHALL outlived `guard add`

Two independent tests found it (also as B2079).

**How it showed.** A `FLUSHALL` of 100,000 keys began, `guard add 'ledger:*'` exited with 0, and a `TXN` then set 100 guarded keys. The flush ran for 46 s more, and deleted 90 of them.

**Cause.** A request is judged as it is parsed. After a revocation, which a new guard is too, its connection gives every further request to the coordinator an expired deadline.
That stops whatever takes its steps in the connection: `XTRIM`, `KEYS`, a long `XRANGE`, the retries of an `EXEC` and the parts of a batch.
A flush alone took its steps in the coordinator, as one request whose deadline began again at each page. So it also outlived the deletion of its user.

**Fix.** The flush is now the connection's `FlushJob`, which asks for a page of keys and then for their deletion. `Command.Flush` is gone from the coordinator and its model.
So no write has more time than any other, and the wait of `guard add` covers them all. A flush that is stopped gets `-REFUSED` if it has deleted nothing, and `-INDOUBT` otherwise.

**Not taken.** A message that stops the coordinator's flush: a connection notices a revocation only at its next input, so each would have to be woken.
One request for a page and its deletion: its two rounds may take 3 s, and `guard add` waits for 2.25 s.

**Cost.** A flush stops when its connection closes. Its deletions wait in the window of transactions, and one may span several shards. It was not timed.
One call of `SCAN` or `DBSIZE` still asks its shards as one request, so it gets its answer if it had begun, as a `GET` does.

**Test.** `LongRequestsTest` adds a guard, deletes the user or takes its keys away between the steps of `FLUSHALL`, `XTRIM`, `KEYS` and `XRANGE`. Only the cases of `FLUSHALL` failed before.
