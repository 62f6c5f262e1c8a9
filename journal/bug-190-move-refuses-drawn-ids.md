# B190. After any `recover`, `move` refused every new child

**How it showed.** `move 1210427047 --to …` said that there is no such shard. Two independent tests found it.

**Cause.** [B186's fix](bug-186-splits-made-again-with-other-children.md) draws ids of ten digits, and the verb took nine.

**Fix.** It takes any id that fits. That costs nothing.

**Test.** `RestoreTest.aNewChildNeverMeetsTheTableOfAForgottenOne` moves such a child.
