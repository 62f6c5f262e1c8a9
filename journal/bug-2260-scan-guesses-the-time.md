# B2260: `SCAN` guessed whether a key was overdue

**Found** in two parts. The fix of [B2098](bug-2098-a-slow-leader-does-not-ask.md) left a scan off by up to a round trip if its leader's clock was wrong. Reading the code for that showed a second mistake, with right clocks: a scan could omit a key that never ended.

**Cause.** A scan judged each row by an estimate of the time, at the moment when the table answered. The estimate could be early or late. And the row could be older than that moment: a transaction that came after the scan, and had put the key's time off in time, was still undecided.

**Fix.** `ScanCutoff` leaves a key out only if most clocks had passed its time before the scan waited for undecided attempts. No later attempt can put that time off, since it would first end the key.
It lists a key only if its time cannot have passed when the scan came. If a page has a key between the two, the clocks are asked as for a `GET`, and the scan then waits and reads again. The estimate is gone.
The fix of [B2262](bug-2262-an-overdue-key-stays.md) has since replaced the first rule: a key is left out only once it has ended.

| Not chosen | Why |
|---|---|
| Ask the clocks, and judge the rows that were read before | The second mistake, in a wider window |
| Ask before every page of a shard that has keys falling due | Every page would take a round trip more. With one replica down it would wait for a tick, since two clocks agree on no single time |

**Cost.** A page takes a round trip and a second read more if one of its keys fell due since the last poll, at most 250 ms ago, or is about to. Other scans go on meanwhile. With one replica down, a time between the two other clocks waits for the next poll, as a `GET` of that key does.
On three processes with 1,000 keys falling due a second, 4,925 pages had no wrong key. The median page took 3 ms and the slowest 45 ms, or 249 ms with one node down.

**Tests.** `LateCaptureTest.alsoIfTheLeadersClockIsWrong` and `.aScanListsAKeyThatNeverEnds`, in virtual time. `.aScanListsAKeyJustUntilItsTime` demanded a key of a scan that was sent 70 ms before its time, on links of 40 ms, and so was answered after it.
Only the leader's own clock could show that. It now demands it from 80 ms, as the test of a capture does.
The check `participant.holds.scans` runs it through crashes and a split, and finds the planted `scan-does-not-ask-the-clocks` in 5 runs.
