# B443: `check` skipped a plan in silence

**Found by** an independent review, by reading.

**How it showed.** If one of a plan's checks is marked `.onRequest()`, `check` without names passes, and says nothing of the plan.

**Cause.** Only plans whose checks all run are verified.

**Fix.** It names each other plan, the checks that it lacks, and the command that runs them. The verdict stays that of the checks that ran, and `plans` in the JSON never listed such a plan.

**Cost.** A note in the output for each such plan. No search takes longer.

**Test.** `UnverifiedPlansTest`.
