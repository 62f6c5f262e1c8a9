package dev.piecewise.checker.conform;

import java.nio.file.Path;
import java.util.Optional;

/**
 * What came of one follower, or of a gap.
 *
 * @param messages how many the model explained
 * @param detail empty if all passed
 */
public record ConformanceResult(
    String name, Verdict verdict, long messages, String detail, Optional<Path> excerpt) {
  public enum Verdict {
    PASS,
    FAIL,
    INCONCLUSIVE
  }
}
