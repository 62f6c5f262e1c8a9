# B2040: a pass outlives an edit to a jar that a manifest names

**Found by** an independent test. A suite found its machine with a `ServiceLoader`, in a jar that its own jar's `Class-Path` named. That jar got a bug, and `check` said `remembered`.

**Cause.** `ClassPath` listed only `java.class.path`.

**Fix.** Its constructor follows the manifests, depth first, as a class loader does. So the hash of the contents, the stamp and the gate's list of classes all have those jars. One that is missing is left out, and changes the list when it appears.

**Cost.** Each jar is opened when the class path is listed.

**Test.** `ClassPathTest`.
