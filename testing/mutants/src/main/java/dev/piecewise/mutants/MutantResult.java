package dev.piecewise.mutants;

import java.util.Locale;

/**
 * What the checks made of one mutant.
 *
 * @param seconds from the start of the process to the violation, or to the end of the search
 * @param check the check that was violated or could not decide, or empty
 */
record MutantResult(Kind kind, double seconds, String check, String finding) {
  /** Only the first is a kill. */
  enum Kind {
    /** A check was violated, and its trace showed that again in a new process. */
    KILLED,
    /** The trace breaks the unchanged code too: the fault is ours, and not the mutant's. */
    INNOCENT,
    /** A check cannot pass, and has no trace that replays, as when it cannot get to its start. */
    ALARM,
    /** A handler never returned, or the checker itself did not end. */
    HUNG,
    /** The checker gave no verdict, as when a check cannot even be built. */
    CRASHED,
    /** A check met a run that it could not judge. */
    UNDECIDED,
    SURVIVED,
    /** It survived, and no check ever ran the changed instruction. */
    UNREACHED;

    boolean isQuiet() {
      return this == SURVIVED || this == UNREACHED;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  String toRow() {
    String brief = finding.replaceAll("\\s+", " ").replaceFirst("^(.{70}).+", "$1…");
    return String.format(Locale.ROOT, "%s\t%.0f\t%s\t%s", kind, seconds, check, brief);
  }
}
