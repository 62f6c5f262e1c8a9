package dev.piecewise.mutants;

/** Tells a mutant that no check ran from one that ran unnoticed. They call for different cures. */
public final class Probe {
  static final String NEWS = "The mutated instruction has run.";

  // A flag would be static state, with which no check passes.
  static {
    System.err.println(NEWS);
  }

  private Probe() {}

  /** A mutant calls this just before its changed instruction, and so initializes this class. */
  public static void hit() {}
}
