# B29: with a large model, a deep search dropped the refinement violations that it met

**How it showed.** All 6 wrong answers in 160 runs were dropped, and the verdict was `sampled`. A broken assertion in such a run was reported as "a run did not repeat".

**Cause.** When one explanation failed and over 100,000 model states would have had to be listed, the run "ended early", and up to a tenth of the runs could. But those are just the
runs that were not explained. Confirming and replaying always listed every explanation, and took giving up for not repeating.

**Fix.** No run ends early any more. A run that lists every explanation goes on with one when they become too many; so do confirming, shrinking and replaying. If that one fails too,
the search goes on in the hope of a certain violation, and otherwise ends as inconclusive, with the run's trace.

**Test.** `LargeModelTest`.

**Cost.** Correct code is inconclusive if its model is that large and an explanation is hard to find. Once a run follows one explanation, it no longer notices that another model state would reject an input.

**Review.** An independent review reran the script, which passes, and read each place that gives up on a run. Only a run that the time ends is still dropped, and it does not count.
