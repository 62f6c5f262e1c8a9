# B2035: an edit to a created machine is blamed on the model

**Found by** an independent test. A bug was put into a clerk that the desk creates. The model borrowed a function from the clerk's class, and the diagnosis blamed the model.

**Cause.** `PrimitivePiece.machines` listed only the machines at a piece's first addresses. So the edited class seemed to be used by the model alone. The search for a model's declared counterpart had the same gap.

**Fix.** It also builds one machine of each binding that has no such address, at an address that a run might give it. A factory that throws there is passed over.

**Test.** `ChangesSincePassTest`.
