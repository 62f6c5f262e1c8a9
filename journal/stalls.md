# Telling a stall from a long wait

**The problem.** A state was stuck only if all its calm continuations could be listed. Terms and attempt numbers rise for ever, so
five planted stalls ended as *inconclusive*, and their traces hardly shrank.

| Option | |
|---|---|
| Compare states up to their counters | Not built. A counter that runs down to zero looks just the same, and the checker cannot know which kind it has |
| Call every long failure a violation | Not built. It would turn "a long wait is never taken for a hang" into a guess, for every user |
| Let a check promise a number of steps | Built: `patience`. Checks without it are judged as before |

Good code needed at most 1,446 calm steps in a sample of the whole plan, so the components promise 10,000 and the larger checks 30,000. An
alarm takes nine failed walks, eight of them with fixed seeds, so that a replay comes to the same verdict.

**Timers had to keep time.** In the old calm walks a follower's timeout was as likely to fire as its leader's heartbeat. Such walks hold
elections that no real cluster would, and a new leader cures most stalls. With a patience, timers fire in the order of their
deadlines. Two mistakes followed:

- The checks' settings had 1 ms ticks beside 1 s elections, since lengths had meant nothing. `whole.progress` then spent its patience on
  ticks and raised a false alarm. The lengths are now in scale.
- A timer from before the walk was first given a random part of its time. Some walk of the eight then usually fired a long timer
  early, and that hid the stall again. The test written for this feature failed, and showed it. They now count as just set.

**Shrinking** judges a candidate by three walks with an eighth of the patience, and the result again in full. The state before the
first walk is judged before the state after it, so most traces never include the walk.

All five stalls are now *violated*, with traces that replay: `restarted-follower-keeps-its-place`, `window-is-never-freed`,
`leader-never-fetches`, `taken-is-ignored` and `seal-is-ignored` in `bugs/`.
