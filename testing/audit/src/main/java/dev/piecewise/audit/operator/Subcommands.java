package dev.piecewise.audit.operator;

import java.util.List;

/** The {@code piecewise} command. The audit steers by what it says, and judges nothing by it. */
public interface Subcommands {
  record Outcome(int exitCode, String out, String err) {
    public boolean succeeded() {
      return exitCode == 0;
    }

    /** The sentence with which a verb fails. */
    public String lastWords() {
      return err.strip().lines().reduce("", (_, later) -> later).replaceFirst("^piecewise: ", "");
    }
  }

  /** Runs a verb that starts no node. Any number of threads may. */
  Outcome run(List<String> words);

  /** A port on which a local cluster of one node can serve. */
  int freePort();

  /** The words that start the command as a process, whose environment its nodes inherit. */
  List<String> launcher();
}
