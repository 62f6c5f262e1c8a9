# B2192: an `abstractionOf` that reads the model's state gives it two meanings

**Found by** an independent test of [the fix of B2029](bug-2029-model-gets-two-kinds-of-input.md). A model erased a refund while its total was 0. Both checks of a plan were `exhausted`, and the whole broke an assertion.

**Cause.** The refinement mapping asked a fresh model which inputs to drop, and the model's handler asked the live one.

**Fix.** Both ask a fresh model. The store's mappings read no state, so its searches are as before.

**Not chosen.** To let the refinement give every input to the live model. Outputs would still be mapped by a fresh one, and each erased input would cost a step of the model.

**Test.** `ModelTrapsTest.whatAModelErasesDoesNotChangeWithItsState`.
