# B2290: a scan is refused beside keys that end and are set again

**Found by** an independent test on real processes, with no fault. Clients kept taking 200 locks with `SET NX PX 200`, and a sync took 10 ms. `SCAN`, `KEYS` and `FLUSHALL` were refused after 1.5 s, 12 and 10 times of 12 in two runs.
With locks of an hour none was, and each took about 50 ms. So it was before [B2262](bug-2262-an-overdue-key-stays.md)'s fix, with the short locks too. No answer was wrong.

**Cause.** A page was answered only if every overdue key in it was gone (`ScanCutoff.isSettled`). The page is read from the committed table, so a key may have ended and been set again by the time that `KeyExpirer.plan` looks at it. That counts as a key that stays.
The page is then read again, and has other such keys. After four reads the scan is dropped, and its resend fares no better.

**Fix.** The overdue keys stay in the page, and those whose ends find them gone are taken out. A key that its end leaves with a time that has not passed was there during the request, so it is listed.
The page is read again only if an end was dropped, or left its key overdue. The tester's script then had no scan refused, and each took 0.06 s. B2262's scripts still pass. An independent test then found [B2291](bug-2291-scan-beside-holds-whose-targets-end.md).

**Test.** `OverdueScanTest.keysThatEndAndAreSetAgainDoNotHoldAPageUp`, in virtual time, failed without it for both kinds of scan.
Its first form set each key again 10 ms after its time, and passed without the fix. The gap has to be shorter than a commit.
