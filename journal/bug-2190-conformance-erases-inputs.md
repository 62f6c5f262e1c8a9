# B2190: conformance gives a model abstracted inputs

**Found by** an independent test of [the fix of B2029](bug-2029-model-gets-two-kinds-of-input.md). A model erased a payment's id, and counted each payment once. Conformance failed the right till and passed the wrong one.

**Cause.** The validators mapped every recorded message, inputs too. B2029 had been fixed only in checks.

**Fix.** `SearchingValidator` maps only sends, and drops only the inputs that are erased whole. It asks a fresh model, as a check does.

**What is left.** `GuidedValidator` is unchanged. The store's conformance on real processes rests on it, and there was no time to show that a change is steady there.

**Test.** `SearchingValidatorTest.theModelGetsItsInputsAsTheyWereSent`.
