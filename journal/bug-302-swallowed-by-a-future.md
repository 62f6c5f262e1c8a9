# B302: `Linearizable` passed stale reads of a register that began as `null`

**Found by** an independent test.

**How it showed.** A read after an answered write found the register unset, and the check was `exhausted`.

**Cause.** `List.of(state, …)` threw before the failure was noted, and the library's future swallowed the exception. So it would any exception of the model.

**Fix.** The key allows `null`. Whatever is thrown while a call ends is noted as a violation before it goes on. A driver's misuse of `choose` or `offer` is noted likewise.

**Cost.** None.

**Test.** `DrivenRegisterTest`.
