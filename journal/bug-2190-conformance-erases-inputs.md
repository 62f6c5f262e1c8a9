# B2190: conformance gives a model abstracted inputs

**Found by** an independent test of [the fix of B2029](bug-2029-model-gets-two-kinds-of-input.md). A model erased a payment's id, and counted each payment once. Conformance failed the right till and passed the wrong one.

**Cause.** The validators mapped every recorded message, inputs too. B2029 had been fixed only in checks.

**Fix.** `SearchingValidator` maps only sends, and drops only the inputs that are erased whole. It asks a fresh model, as a check does.

**The second fix.** `GuidedValidator` now does the same, and its `redeliver` drops an input that is erased whole. It still asks the model that it steps, since one that is kept on disk cannot be copied. That is the same if the answer depends on the message alone, as it must.

**Tests.** `SearchingValidatorTest.theModelGetsItsInputsAsTheyWereSent`, and `ModelStepsTest` for both validators.
