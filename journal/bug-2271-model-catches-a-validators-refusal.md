# B2271: a model catches a validator's refusal

**Found by** an independent reading of the code, as the same mistake as B2039. A model that set a timer inside `try … catch (RuntimeException e)` followed a recording with no objection, though no validator can follow timers.

**Cause.** `ModelStepContext` threw its refusals through the model's code, and so did a guide's choice that the model does not offer.

**Fix.** The context keeps the first of those, and throws it when the step returns.

**Test.** `ModelStepsTest.itCannotCatchARefusal`.
