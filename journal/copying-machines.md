# Copying and comparing machines without users' help

Exhaustive search must copy, hash and compare plain Java objects, and a forgotten field in a hand-written `equals` is a silent
false pass.

**Chosen:** reflection flattens an object graph into an array of tokens (`Frozen`). Immutable values are tokens themselves, so a
log of entries is shared, not copied. Aliases and cycles are kept. Hash sets and maps are sorted.

**Not chosen, without measuring:** a serialization library. Those copy well but are not canonical: two equal hash maps with
different histories give different bytes. They would also rebuild every message on each thaw.

Freezing is slow, so it is kept off the hot paths. Exhaustive search runs each (state, input) once, and deep search never copies:
to restart from a rare state it takes the steps again, which costs at most one more run and needs no second way to copy a world.

## Telling users that a handler is not deterministic

Running a handler twice is the obvious test, and it misses two of the three usual causes.

- Two readings of a clock are usually equal. So the bytecode reachable from a machine is read for clocks, randomness and threads.
- A hash set iterates the same way twice. So the second run gets every unordered set and map filled backwards.
- A shared message does harm only in some orders. Rather than wait for one, any message with a mutable part is reported when sent.

Deep search audits one run in 256, and every violation is run again under audit before it is reported.

## What it costs

Deep refinement is where freezing shows, since nearly every model state is new. On the table's check it ran 12 times slower than
deep safety, and on the participant's 30 times (busy machine). A profile put 76% of the time in finding a model state's hidden
steps, which means running all its steps, and 28% in the second, auditing run. A model that only explains is now audited for its
first 5,000 steps. The rest remains: the next gain is for a model to say what a step sends without running it.
