# Drawing a trace

**Problem.** A trace of 80 steps is exact, and hard to read: it names neither who sent a remote message nor what a step changed.

- **Run it again, and keep the file as it is.** States in the file would make it large and tie it to the code. The price is that a planted bug must be planted again
  for `view`, and that a fixed bug's trace shows today's behaviour. The page says at which step that begins.
- **States are rows, named by their paths** (`value/Sketch`), so what changed is a comparison of two maps. A part that several others point to is drawn once, at its
  shortest path. No machine needs a `toString`.
- **The model's side is one run** (`refine/ModelRun`). The acceptor keeps a set of states for each step, and picking from each set alone would show changes that
  no run makes. So it is followed forwards with origins, and read backwards from the end. Its hidden steps show only as changes of state.
- **Plain SVG, with no library.** In a sequence diagram of the usual kind an arrow is level, but here the bug is often that it slopes across a crash.
  A message that never arrives is a stub: drawn in full, those lost in a crash crossed the whole page.
- **The plan is two columns,** code and models, so it needs no layout engine.

The longest committed trace makes a page of 570 KB.

**Drawing the committed traces showed that three of the seven have gone stale.** They leave today's code within four steps, and most or half of their steps
are no longer possible: `shared-attempt-name` (2 of 4), `credits-withhold-each-other` (38 of 50) and `deposed-leader-commits-its-decline` (42 of 56).
They passed, but guarded nothing. Replaying with the bug put back then showed two more: `handover-to-an-empty-disk` and `change-without-a-quorum`.
All five were recorded again, by planting each bug and running the check that first found it; each now recurs with its bug, and not without.
`OldBugsTest` now fails when a trace goes stale.

Not drawn: monitors' states, pending timers, recordings of live clusters, and runs of foreign libraries.
