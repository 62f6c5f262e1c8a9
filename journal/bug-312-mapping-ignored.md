# B312: `SearchingValidator` failed a correct recording

**Found by** an independent test.

**How it showed.** A receipt with a random name, which the model erases, gave `FAIL`.

**Cause.** It never called `abstractionOf`.

**Fix.** It maps both the recorded messages and the model's own, as `GuidedValidator` does.

**Cost.** None.

**Test.** `SearchingValidatorTest`.
