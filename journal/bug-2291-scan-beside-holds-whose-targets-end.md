# B2291: a scan is refused beside holds whose targets end with them

**Found by** an independent test on real processes, with no fault. Clients kept placing 200 holds of 5 to 200 ms on 20 targets, and each gave its target the hold's own time. A sync took 20 ms.
`SCAN`, `KEYS` and `FLUSHALL` were refused 15 and 18 times of 30 in two runs, while a `GET` of a hold took 40 ms. With targets that lasted an hour none was refused, and each took about 140 ms.
With syncs of 10 ms, a scan was refused only once, and about one `FLUSHALL` in five. No answer was wrong. **It is open.**

**Cause,** from reading the code. If a hold's target is overdue, `KeyExpirer.end` drops the hold's end and ends the target first. The requests that waited for the hold then wait for the target, but a scan only sees a dropped end.
That is the case in which [B2290](bug-2290-scan-beside-short-lived-keys.md)'s fix still reads the page again, and by then the page has other such holds. After four reads the scan is dropped. No earlier build was tried.
An `MGET` of all 200 holds was also refused, 2 times of 6, probably by `KeyExpirer.MOST_WAITS`. So a flush may be refused in its deletions too.

**Not yet tried.** Keep the page, and begin only the dropped ends again. Or keep a hold's end open until its target's is over.

**Test.** `B2291` in the known issues.
