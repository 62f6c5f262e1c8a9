# B103: a trace could not name the second of two equal messages that behave differently

**How it showed.** Two equal messages were in flight to one machine at once. One held a list from a stream, and the other a `List.of`, which throws on `contains(null)`. The check was rightly `violated`, but
its trace delivered the older message, so the violation did not recur. It was found by testing the fix of [B13](bug-13-copies-that-behave-differently.md).

**Cause.** A trace numbered the inputs that print alike, but only those that are not equal. `InFlight` also found a message by equality, and on a sticky network it dropped the second one.

**Fix.** All three now also ask whether the messages' collections are equally strict. If no message is exactly alike, an equal one still does, since a diagnosis compares a model's messages with a real piece's.

**Tests.** `EqualListsTest.aTraceTellsThemApartWhenBothAreInFlight` and `aStickyNetworkKeepsBoth`. Both failed before.

**Cost.** None that we saw. Names change only where both messages are in flight.
