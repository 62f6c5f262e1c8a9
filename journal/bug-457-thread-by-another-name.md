# B457: A handler could start a thread through a subclass or an `Executor`

**Found by** an independent test.

**How it showed.** A handler started a subclass of `Thread`, on which an assertion failed, and was `exhausted`. So it was with `Executor.execute`, `fork`, and the `parallelStream` of a subclass of a list.

**Cause.** The agent judged a call by the class that its site names.

**Fix.** The hooks are now also inside the JDK, where threads start and pools take work. An executor that runs its task at once is still allowed.

**Cost.** Five more classes of the JDK are transformed at the start.

**Test.** `BeyondTheMachineTest.workForAnotherThreadIsAViolationWhateverTheCallIsNamed`.
