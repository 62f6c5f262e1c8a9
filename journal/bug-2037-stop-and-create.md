# B2037: `stop()` and `create` of a machine's own name restart it only in the checker

**Found by** an independent test. A session reset itself that way. The check that it comes back was `exhausted`, and on a node it was gone for good.

**Cause.** The checker stopped the machine when its handler returned, and applied the handler's creations afterwards. A node creates at once, finds the machine running, and does nothing. `Context` says what the node does.

**Fix.** A handler that stops its machine loses its creations of that machine. The naive enumerator, to which the searches are compared, had the same mistake and got the same rule.

**Not chosen.** To drop every creation of a machine's own address. A shared model creates its own addresses to match the real piece's creations.

**Cost.** None.

**Test.** `ContextContractTest` runs the same machines in the checker and on a node, for nine clauses of `Context`. Two of them fail in the checker without the fix.
