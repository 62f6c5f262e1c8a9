# B310: `replay` passed while the bug was there

**Found by** an independent test.

**How it showed.** After a new `choose` in the last handler, the trace's answer went to the wrong choice, and `replay` exited with 0. Under JUnit, a trace on real neighbours was skipped.

**Cause.** Any difference in the last step was excused. `CheckTests` looked only among the listed checks.

**Fix.** The last step must make the same choices, or none. `CheckTests` and planted replays find a check as `replay` does. A trace of this very suite whose check is gone fails.

**Cost.** A fix that adds a choice to the last step makes its trace inconclusive, so `staysFixed` needs its patch.

**Test.** `UnrunWorkTest`.

**What a second independent test found (B362).** A new choice could take the trace's answer and return, so that the answers were the same. A replay of machines now also tries up to 64 other answers in its last step.
