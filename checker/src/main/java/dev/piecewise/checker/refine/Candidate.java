package dev.piecewise.checker.refine;

import dev.piecewise.checker.refine.ModelStates.Node;

/** One way to explain a run. */
record Candidate(Node state, Renaming renaming) {}
