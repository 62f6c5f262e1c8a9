# B2276: a sound plan is refused once the agent has loaded

**Found by** an independent test. A program kept a check in a variable, and verified the same plan twice. It was accepted, and then refused "with these factories".

**Cause.** A factory is known by its class. Loading the agent links each lambda anew, so a piece from before has another class than the same piece from after. A search has always loaded the agent. Since [the fix of B2193](bug-2193-plan-confuses-constants.md), verifying a plan does too.

**Open.** A cure: know a lambda by the method that implements it, and not by its class.

**Test.** `checker/checker-mistakes-a-piece.py twice`, which is expected to fail.
