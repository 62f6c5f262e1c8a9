# B51: 24 clients in `MULTI` ran a node out of heap

**How it showed.** Each queued 16,000 `INFO` commands with 32 long section names, and so kept 80 MB that was counted as 16 MiB.

**Cause.** `MULTI` weighed every deferred reply at 512 bytes, whatever it kept. The socket caps its own count, on the grounds that `MULTI` keeps no more than 8 MiB.

**Fix.** Each kind of deferred reply has to say which of the client's words it keeps, and they are weighed. That covers `CLIENT SETNAME`, `CLIENT SETINFO` and
`HELLO` too, which had the same gap.

**Test.** `FrontDoorTest.multiCountsTheWordsThatSessionCommandsKeep`.

**Cost.** The words of those commands now count towards the 8 MiB of a `MULTI`.

**Review.** An independent review reran the script, which passes, and read what every other command keeps in `MULTI`. The answers to `COMMAND` are shared, and the rest is weighed. It found nothing.
