# A table model without a history

**Problem.** Every check of the participant carries the table's model in each state. It must keep stale leaders and late writes, yet two runs
that leave the same rows should leave the same model state, whatever the order or batching of their writes.

**What stood in the way** is a replica that wins an election, is deposed, and only then hears that it won. It tells its client that it leads, and
could answer reads from *any* earlier table, or, after a copy, from one that never existed.

| Option | Cost |
|---|---|
| Keep every committed write, as the log's model does | Each order and batching of writes is a state of its own |
| A hidden step that elects a node and copies the table, announced later | Unbounded hidden steps when the model judges a run |
| Change the real table: no query is answered until the log has confirmed the reign once | One round trip before a new leader's first read |

The third won; the costs of the others are argued, not measured. A false start then answers nothing, and the model needs no past and no followers:
one table for each reign that has not ended, and its open writes. Whether a write committed is decided when it first shows, at its acknowledgement or at the next
reign's beginning. No step of the model is hidden. Taking the confirmation out of the real table breaks refinement after 48,226 states.

**The first leader.** At first any node could lead first, which only mirrors states. Now the others need a mishap, as in the log's model.
`table.model-keeps-promises` went from 790,678 states to 478,481.

**What exhaustive search reaches.** My first bounds were far too hopeful. Three replicas with one write, one read, one confirmation, a mishap, a
damaged disk and three queued messages passed 7 million states unfinished. The checks now take the dangers one or two at a time, at 0.5 to 1.9 million
states each, with two queued messages; deep search mixes them.

**Deep refinement was twelve times slower than deep safety** when first measured (20,000 steps a second against 240,000, on four threads of a busy
machine), since nearly every model state in a long run is new. So most runs go to the safety check, with its monitors and invariants.
