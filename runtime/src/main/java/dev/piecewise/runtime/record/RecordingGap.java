package dev.piecewise.runtime.record;

/** Something is missing from a recording, so nothing can be said of what came after. */
public final class RecordingGap extends Exception {
  RecordingGap(String what) {
    super(what);
  }
}
