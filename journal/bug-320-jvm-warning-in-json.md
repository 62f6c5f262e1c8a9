# B320: a warning of the JVM landed in a verb's JSON

**Found by** two independent tests, in which `status --json` printed something that was no JSON.

**Cause.** The JVM logs its own warnings to standard output by default. There it warned that JVMs in different pid namespaces had met in one file of performance counters.

**Fix.** The launcher and the archive's options send the JVM's log and its other output to standard error. Turning the counters off, as the archive already did, removes only that one warning.

**Cost.** None.

**Test.** `JvmWarningsTest` provokes a warning with two contrary sizes of the young generation.
