# B2290: a scan is refused beside keys that end and are set again

**Found by** an independent test on real processes, with no fault. Clients kept taking 200 locks with `SET NX PX 200`, and a sync took 10 ms. `SCAN`, `KEYS` and `FLUSHALL` were refused after 1.5 s, 12 and 10 times of 12 in two runs.
With locks of an hour none was, and each took about 50 ms. So it was before [B2262](bug-2262-an-overdue-key-stays.md)'s fix, with the short locks too. No answer was wrong. **It is open.**

**Cause,** from reading the code. A page is answered only if every overdue key in it is gone (`ScanCutoff.isSettled`). The page is read from the committed table, so a key may have ended and been set again by the time that `KeyExpirer.plan` looks at it. That counts as a key that stays.
The page is then read again, and has other such keys. After four reads the scan is dropped, and its resend fares no better.

**Not yet tried.** Keep the overdue keys in the page, and take out those whose ends find them gone. A key that is there once its end is over was there during the request, so it may be listed. Only an end that was dropped would have to begin again.

**Test.** `B2290` in the known issues.
