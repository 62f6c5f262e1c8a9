# B448: A remembered check did not bring its kept runs back

**Found by** an independent test.

**How it showed.** The folder of kept runs was deleted. `check` without `--time` passed but left none, and the gate then passed an edit that put a goal out of reach.

**Cause.** The verdict was remembered, so no search ran.

**Fix.** Without `--time`, a check that has goals and no folder of runs is not recalled. It goes by the folder and not by each file, since a few runs cannot be kept, and their checks would never be remembered.

**Cost.** Such a check runs once more.

**Test.** `GateTest.aRememberedCheckRunsAgainIfItsKeptRunsAreGone`.
