# B2273: a `SearchingValidator` knows no constants

**Found by** an independent test. A model let a till skip a number only under a special tariff. Its usual tariff was a static object with an array, and a till that skipped passed. A model that chose between two constants with no fields failed a right run.

**Cause.** Only a search notes which objects are constants, and only a search refuses those that it must copy. The validator takes pictures outside any search. So it copies the first kind, and merges states that differ only in the second.

**Fix.** The validator's pictures ask `StaticObjects` which objects are constants. States with different ones stay apart, and one that its copy would not equal makes the validation inconclusive. A model's step may initialize a class, so the validator looks again after each recorded step, and repeats that step if it finds more.

**Cost.** The validator loads the agent, and lists the loaded classes once for each recorded step. What [B2272](bug-2272-copied-constant-equals-nothing.md) leaves open is open here too.

**Tests.** `SearchingValidatorTest.statesWithConstantsThatLookAlikeAreNotMerged` and `aConstantThatItsCopyWouldNotEqualIsRefused`.
