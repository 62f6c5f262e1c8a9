package dev.piecewise.checker.plant;

/** A patch is malformed, no longer applies, or does not compile. */
public final class BadPatch extends RuntimeException {
  BadPatch(String sentence) {
    super(sentence);
  }
}
