/**
 * Checks a recording of a real system against the models that its plan uses. Start with {@link
 * dev.piecewise.checker.conform.Conformance}.
 */
package dev.piecewise.checker.conform;
