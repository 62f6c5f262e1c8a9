# B34: `check --time` did not end after a find

**How it showed.** With three bugs of the catalogue, `check --time 25s` was still going 35 s after its time, once for 400 s. So was a search of a handler with a very wide choice.

**Cause.** Listing a handler's choices and taking a calm walk never look at the clock, and the time limit was lifted before a violation was confirmed and shortened.

**Fix.** One mechanism serves all of those loops. The watchdog of a `Crew` is told when the time is up, allows as long again as one handler may take (10 s), and then abandons the work, which stops at its next handler.
An abandoned search is inconclusive. A violation is reported with the best trace that there is by then, and under `--time` waits at most 30 s for a shorter one. The search for the shortest
visible trace is abandoned by itself, so the rest of a diagnosis goes on. No diagnosis begins once the time is up.

**Test.** `OverdueTest`.

**Cost.** A violation that is found late may have a long trace, which has not been run a second time. Judging a hang can take longer than the time that is left, and the check is then inconclusive.

**Left.** A command can still end about 20 s after its time: 10 s for the search, and 10 s for the trace. Writing a trace is not limited, nor is shortening that of a library.

**Review.** An independent review reran the script, and all four cases end. A factory that never returns still keeps `check --time 15s` going for over 50 s;
that is part of [B33](bug-33-no-report-or-no-replay.md). `OverdueTest` could have failed on a busy machine, and was [changed](changed-tests.md#the-checkers-fixes-since-faa236d).
