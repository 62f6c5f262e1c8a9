/**
 * A Java agent that notices, as checked code runs, what could be different in another JVM. See
 * docs/soundness.md for the rules, and journal/nondeterminism-at-run-time.md for the reasons.
 *
 * <p>{@link dev.piecewise.checker.agent.Agent} puts calls of {@link
 * dev.piecewise.checker.agent.Hooks} into a few methods of the JDK and at some call sites of user
 * code. They do nothing unless a {@link dev.piecewise.checker.agent.NondeterminismDetector} is
 * watching the thread.
 */
package dev.piecewise.checker.agent;
