# B2038: a constant of a plain class is copied, so `equals` stops finding it

**Found by** an independent test. `phase.equals(Phase.OPEN)` was false in every step, since `Phase` had no `equals` of its own. The only run broke an assertion, and the check was `exhausted`.

**Cause.** Every plain object was copied, even one that cannot change.

**Fix.** An object with only final fields and immutable parts is shared by all copies, as a lambda that captures only values is. It is still compared by its parts, so states merge as before.
But two constants may look alike. So the objects that a static field leads to are noted at its first read, and such an object is the same only as itself. One that can change and has no `equals` of its own is refused.

**Not chosen.** To share only the objects that are known to be static. A factory may have captured one, and it would be copied before the first read of its field. Pictures would also depend on which thread read first.

**The second fix.** Two constants that looked alike were still merged until one was read from a static field, if a machine got both from its factory and kept one. A predicate that had captured one could tell them apart with no static field at all.
The checker already calls each factory twice, to see that the results share nothing mutable. What they do share is now noted as constant, before any picture is taken. Lambdas count too, and so do the fields of a class that is reached by reflection.

**Cost.** The sets of the JDK in such an object get no stand-ins, so the agent judges whether their order shows, as in a deep search.

**Test.** `ConstantsTest`.
