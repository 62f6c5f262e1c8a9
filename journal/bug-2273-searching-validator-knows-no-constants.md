# B2273: a `SearchingValidator` knows no constants

**Found by** an independent test. A model let a till skip a number only under a special tariff. Its usual tariff was a static object with an array, and a till that skipped passed. A model that chose between two constants with no fields failed a right run.

**Cause.** Only a search notes which objects are constants, and only a search refuses those that it must copy. The validator takes pictures outside any search. So it copies the first kind, and merges states that differ only in the second.

**Open.** A cure: ask `StaticObjects` about each plain object of a new state, note the constants, and be inconclusive if one has to be copied. Conformance would then need the agent.

**Test.** `checker/conformance-confuses-constants.py`, with `copied` or `merged`, which is expected to fail.
