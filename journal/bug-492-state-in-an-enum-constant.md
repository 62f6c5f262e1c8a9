# B492: State in an enum's constant passed, unless the handler named the constant

**Found by** an independent test.

**How it showed.** Replicas shared a `TreeSet` in a constant by mistake. The check was `exhausted` if they got the constant from their constructor, from `valueOf` or from `EnumSet.allOf`.

**Cause.** A copy of a state shares its enums, and only a read of a static field made the checker compare one.

**Fix.** Each access to an enum's instance field counts as a read of a static field, named like `Ballot.MAIN.voters`. Final strings and primitives are left out.
To compare the constants that a snapshot meets would have missed those that a handler looks up and does not keep.

**Cost.** A hook at each such access. The agent reads the class file of each field's owner once.

**Tests.** In `BeyondTheMachineTest`, `howeverTheHandlerCameByTheConstant`, `andWhicheverFieldOfItChanges` and `butAnEnumsTableMayBeRead`.

**The rest.** A field that was written only through a field updater or a `VarHandle` had no such access, and passed. [Comparing static state](comparing-static-state.md) ended that.
