# B2093: a hold is captured after its time

**Found by** CI, where `HoldsTest` saw a capture commit that had been sent 2 ms after its hold's time. Both times were the test's own, on the one clock that all nodes shared. So the test was right, and it is unchanged.
An independent test found the same on real processes: with 50 ms between nodes, 7 of 70 requests that were sent 15 ms late met the hold. After the fix none of 70 did.

**Cause.** A leader whose own clock is past a key's time asks the other replicas' clocks. It also polls them every 250 ms for its sweep. All polls had the tag 0, so the answers to a sweep's poll, read before the hold's time, passed for answers to the capture's.
Two such answers were a majority that had not reached the time. The gap is as wide as the delay of an answer.

**Made wide on purpose.** `LateCaptureTest` runs a real participant in virtual time. It lets a hold fall due at each of 300 successive milliseconds, and sends the capture 1 ms later.

| One way between nodes | Late captures that committed |
|---|---|
| 2 ms | 3 of 300 |
| 40 ms | An unbroken run of over 35 times, from the 72nd |
| 200 ms | An unbroken run of over 35 times, from the first |

**No money was both captured and returned** in any of those runs: the end takes the hold's lock, and gives back what is left then. So it was a wrong answer, and no loss. A read could see an overdue key in the same way.

**A second way, found by reading.** A request that had waited once for anything never asked the clocks. If it had waited for the end of an earlier key of that name, and the key was made again meanwhile, it went by a poll of up to 250 ms before. The same test shows that.

**A third, which that test pointed out.** If two clocks disagree and the third is silent, the next tick lets the request go. That tick could come just after the question, so a leader with a slow clock gave the third no time.
`participant.holds.one-slow-clock` had allowed no timer. With one, it failed after 358 runs, and after the fix it held for 75,700. A question now waits for a whole tick. [A fourth](bug-2098-a-slow-leader-does-not-ask.md) has its own page.

**Fix.** Polls belong to numbered rounds. A reading of any age shows that a time has passed, but only one of the question's own round shows that it has not. A request skips the question only once it has had such a round.

| Option | Outcome |
|---|---|
| A tolerance in the test | Rejected. It hides a gap that grows with the links' delay |
| The leader's clock decides | Rejected. One fast clock would end holds early |
| A new number for each poll, and older answers dropped | Rejected. With a round trip longer than the sweep's pause of 20 ms, no poll would ever be answered |
| **A round lasts until its questions are answered** | Chosen. No message or row changes, since the tag was there |

**Cost.** A request that meets a key at its time may wait one more round trip, and up to 250 ms more while two clocks disagree and the third is out.

**The same elsewhere.** A dated id's deadline is judged by the same clocks. A late answer there keeps a deadline open a little longer, and the `TXN` then runs once as usual; `-EXPIRED` is said only after the bound is logged. So that is left as it is.

**The check.** `participant.holds.late-readings` demands that both other clocks were read after a capture came. It found the planted `late-reading-keeps-a-hold-open` after 1,556 runs; three shorter searches of about 1,330 runs missed it.
Its first two forms were wrong. They seemed to find the bug, but they objected to the fixed code too, since the polls were hidden from their monitor.
