# XTRIM was not atomic

**Found by** an independent test. With a `MINID` that was not yet past, 57 of 60 trims kept a line below it that a reader had seen together with the deleted ones.

**Cause.** The job read the last line below `MINID`, and later trimmed up to it. If that line was the newest, more could come between.

**Fix.** In that case it deletes all lines, on the new condition `IfEntriesBelow` that the newest is below `MINID`. If it is not, the job searches again, and then finds a line that stays the last, since ids never fall. A condition that the stream is unchanged was rejected: on a busy stream it would never hold.

**Cost.** One new op, and at most two more requests. The feed shows such a trim with the greatest number in its id.

**Test.** `TrimTest`, in which the stream grows before each request.
