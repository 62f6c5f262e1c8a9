# B2262: a scan left out an overdue key that then stayed

**Found by** an independent test on real processes, in two ways.

- With right clocks and no fault, 2,000 holds fell due whose target held no integer. All became plain keys, and `KEYS` listed as few as 52 of them meanwhile.
- One follower's clock was a minute behind, and 60,000 keys fell due at once. A whole `SCAN` listed none, and the leader was killed. `PERSIST` then kept 11 of 12 for good. After a `FLUSHALL` that said `OK`, it kept 10 of 12. With right clocks it kept none.

**Cause.** A scan took an overdue key for one that is gone. But a hold may keep its money, and only the leader's memory knew that the time had passed. The next leader heard two clocks that disagreed, and so took the key for live.

**Fix.** A page begins the ends of its overdue keys, as a `GET` does, and is answered once those keys are gone. If one stays, the page is read again. After four such reads the client has to ask again.
An end takes the key's lock, so it also notices an attempt that has put the time off. The rule that [B2260](bug-2260-scan-guesses-the-time.md) had for that is gone.

| Not chosen | Why |
|---|---|
| Log the time that the clocks had reached, for the next leader | It does nothing for the hold. And a time from clocks that were ahead would outlast a restart |
| Read the page again after every end | It would then have the next overdue keys, and be answered only once the whole backlog had ended |

**Cost.** A page with overdue keys takes a write, and ends up to 256 keys beside the sweep's limit. A `SCAN` past those 60,000 keys took about 2 s, as it had before. A range also waits for a transaction that has locked the target of an overdue hold.

**Test.** `OverdueScanTest`, in virtual time. The check `participant.holds.scans` reaches the wait through crashes and a split.
