# B103: a trace cannot name the second of two equal messages that behave differently

This bug is open. It was found by testing the fix of [B13](bug-13-copies-that-behave-differently.md).

**How it shows.** Two equal messages are in flight to one machine at once. One holds a list from a stream, and the other a `List.of`, which throws on `contains(null)`. The check is rightly `violated`, but
its trace delivers the older message, so the violation may not recur. A deep search did that before the fix of B13 too, and an exhaustive one passed. `known-issues/run B103` shows it.

**Cause.** A trace numbers the inputs that print alike, but only those that are not equal. `InFlight` also finds a message by equality.

**What to try.** Use `Values.areEquallyStrict` in `Trace.Entry.nameOf` and in `InFlight.find`. That was not tried. It must not go into `Envelope.equals`, since a diagnosis compares a model's messages with a real piece's.
