package dev.piecewise.mutants;

/** Tells a mutant that no check ran from one that ran unnoticed. They call for different cures. */
public final class Probe {
  static final String NEWS = "The mutated instruction has run.";

  /** A race only repeats the news. */
  private static boolean told;

  private Probe() {}

  /** A mutant calls this just before its changed instruction. */
  public static void hit() {
    if (!told) {
      told = true;
      System.err.println(NEWS);
    }
  }
}
