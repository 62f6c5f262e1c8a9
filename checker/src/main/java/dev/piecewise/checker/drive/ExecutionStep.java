package dev.piecewise.checker.drive;

import dev.piecewise.checker.trace.Trace;
import java.util.List;

/**
 * A step of an execution, with all that is needed to take it again in another.
 *
 * @param entry null unless the execution was written down
 */
record ExecutionStep(LibraryAction move, List<Integer> choices, Trace.Entry entry) {}
