# B460: A partial sample hid that the runs to goals were missing

**Found by** an independent test.

**How it showed.** The kept runs were deleted, and a gate missed a goal. `check` then stayed `remembered`, and the next gate passed an edit that made the goal unreachable.

**Cause.** The fix of B448 looked only for the check's folder, which any search made.

**Fix.** It looks for a file for each goal. A goal whose run cannot be kept leaves an empty one, or its check would never be remembered.

**Cost.** Such a check runs once more in a folder from before the fix.

**Test.** `GoalTracesTest.aPartialSampleLeavesTheRunsMissing`.
