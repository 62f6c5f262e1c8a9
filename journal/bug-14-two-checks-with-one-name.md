# B14: of two checks with one name, the second never ran

**How it showed.** A plan rested on a failing check. Another check had the same name. `check` ran that one, printed the plan as proven, and exited with 0.

**Cause.** The catalogue kept the first check of each name, and a plan finds its checks by name.

**Fix.** The catalogue, `CheckTests.of` and `Suite.find` refuse a repeated name. The same could happen if the plan's own check was listed by no suite. So `check`
and a plan's JUnit test also compare each check of a plan with the listed one of that name. They must be one object, or have equal pictures, taken as a machine's is: of every field, and of
each lambda's class and what it captures. Two that cannot be pictured are refused, and the message asks for the listed object itself.

**Tests.** `NamesakesTest`, in `checker` and in `cli`.

**Cost.** A plan that builds its checks anew must build them by the same code as the suite, from what can be copied. Four of the store's workloads held a `Collections.nCopies`, and now hold a `List.copyOf` of it.

**What failed.** The first fix compared a chosen list of a check's properties. It left out the earlier stages of a search, and knew a predicate that cannot be copied, such as one from `Predicate.not`, by its class alone.
A plan's JUnit test compared nothing.

**Review.** An independent review of the first fix reran the script, which passes. But predicates and monitors were compared by name alone, so a namesake with another
invariant of the same name still stood in for a failing check. They were then also compared by their lambda's class and by what it captures. `NamesakesTest` fails without that.

A second review read that fix and its change to `NamesakesTest`, and found no fault.

A third review reran the script and read the comparison of whole pictures. It found no fault.
