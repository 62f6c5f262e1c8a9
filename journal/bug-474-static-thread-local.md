# B474: State in a static `ThreadLocal`, and in most of the JDK's classes, passed unseen

**Found by** an independent test.

**How it showed.** Machines that shared a counter through a static `ThreadLocal` were `exhausted`. So were those that shared an iterator, a `Matcher`, a soft reference, a `Phaser` or a `MessageDigest`.

**Cause.** `ReachableContents` had a list of the JDK's classes to look into ([B456](bug-456-static-subclass-of-a-map.md)), and took all others for constants.

**Fix.** The list is turned round. It looks into every class but those that are known to hold no state, so a class that nobody thought of is refused if it changes.
A `ThreadLocal` and a `ClassValue` keep their contents elsewhere, where no comparison would see them. A static field that leads to one is refused by name when it is read.
To refuse every unknown class outright would have refused constants such as a `HexFormat` or an object to synchronize on.

**Cost.** A harmless scratch object in a static field or a `ThreadLocal` makes a check `inconclusive`, as a scratch buffer already did. So does a class of the JDK that fills a cache and is not listed.

**Tests.** In `BeyondTheMachineTest`, `whatKeepsItsContentsElsewhereIsRefused`, `anyOtherClassOfTheJdkIsLookedInto` and `butItsConstantsMayFillTheirCaches`.
