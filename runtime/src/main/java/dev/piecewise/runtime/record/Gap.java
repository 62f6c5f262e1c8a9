package dev.piecewise.runtime.record;

/** Something is missing from a recording, so nothing can be said of what came after. */
public final class Gap extends Exception {
  Gap(String what) {
    super(what);
  }
}
