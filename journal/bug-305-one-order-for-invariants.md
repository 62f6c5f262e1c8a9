# B305: Invariants saw each hash set in one order

**Found by** an independent test.

**How it showed.** Replicas took the first member of a `HashSet` for their leader. "Equal members, equal leaders" was `exhausted`.

**Cause.** Copies hold hash sets sorted, and only handlers were also run on reversed ones.

**Fix.** A predicate that iterates such a set is asked again with one machine reversed at a time. To reverse all together would not do, since the replicas would still agree. Monitors and `offer` are run both ways too. A difference is a `nondeterminism` violation.

**Cost.** Such a predicate runs once more for each machine with a hash set. Two orders are still not all orders.

**Test.** `ObserversOrderTest`.
