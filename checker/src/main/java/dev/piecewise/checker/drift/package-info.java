/**
 * Finds out where models and code have drifted apart. {@link dev.piecewise.checker.drift.Drift}
 * diagnoses a failed check, and {@link dev.piecewise.checker.drift.OverApproximation} lists what
 * models allow and real code has never done. See docs/drift.md.
 */
package dev.piecewise.checker.drift;
