# B441: The agent missed three kinds of nondeterminism

**Found by** an independent test, but for parallel streams, which the manual stated as a limit.

**How it showed.** A handler that used `String.format("%h", anEnum)`, `SimpleDateFormat.get2DigitYearStart` or a parallel stream was not refused.

**Cause.** All three are in packages that count as pure, and reach the identity hash, the clock or other threads from inside the JDK.

**Fix.** The formatter has a hook, and the other two count as a clock and a thread.

**Cost.** A machine may not use a parallel stream even for a sum.

**Test.** Three routes of `JvmChoicesTest`.
