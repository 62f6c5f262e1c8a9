# B478: The agent broke a method reference that was bound to a subtype

**Found by** `VerbsTest`, when it ran in a JVM where another test had loaded the checker's agent.

**How it showed.** `Thread.ofVirtual()::start` threw a `BootstrapMethodError`. In a handler, that blamed correct code.

**Cause.** The agent puts a static method in the place of a watched method reference's target. The JDK lets a receiver be of a subtype, but what a static method captures must have its parameter's very type.

**Fix.** The reference is linked with the static method's types, and the call site converts to those.

**Cost.** None.

**Test.** `BeyondTheMachineTest.aBoundMethodReferenceIsHarmlessUntilItIsCalled`.
