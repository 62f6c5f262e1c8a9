# B2050: a check passes if its invariant reads a monitor that the factory has captured

**Found by** an independent test. With `watchedBy("sales", () -> sales)`, an invariant on `sales.count` held in a run that broke it.

**Cause.** An exhaustive search works on copies of a monitor, so the captured object never changed. A machine's factory was tested for that, and a monitor's was not.

**Fix.** At the start of a search, each factory is called twice. If the two monitors share a mutable part, that is a violation of the kind `nondeterminism`.

**Cost.** A monitor that captures an array or a list which it only reads is refused too, as a machine is.

**Test.** `CapturedMonitorTest`.
