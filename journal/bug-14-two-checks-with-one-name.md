# B14: of two checks with one name, the second never ran

**How it showed.** A plan rested on a failing check. Another check had the same name. `check` ran that one, printed the plan as proven, and exited with 0.

**Cause.** The catalogue kept the first check of each name, and a plan finds its checks by name.

**Fix.** The catalogue, `CheckTests.of` and `Suite.find` refuse a repeated name. The same could happen if the plan's own check was listed by no suite. So `check`
also compares each check of a plan with the one that will run: its pieces as they start, monitors, conditions, marks, faults and bounds.

**Tests.** `NamesakesTest`, in `checker` and in `cli`.

**Cost.** The machines of a plan's checks are built once more when the plan is verified.

**Left.** A predicate that cannot be copied, such as one from `Predicate.not`, is compared only by its name and class. `known-issues/run B14` shows it.
Of a staged search, only the last bounds are compared.

**Review.** An independent review reran the script, which passes. But predicates and monitors were compared by name alone, so a namesake with another
invariant of the same name still stood in for a failing check. They are now also compared by their lambda's class and by what it captures. `NamesakesTest` fails without that.
