# B306: Grouped monitors vanished from views

**Found by** an independent test.

**How it showed.** Under `monitoredInGroups`, `view.all(Ledger.class)` was empty, so an `allMatch` held.

**Cause.** Both views saw only the wrapper.

**Fix.** They share one method, which looks inside it.

**Cost.** None.

**Test.** `GroupedMonitorTest`.
