package dev.piecewise.store.identity.checks;

import java.util.List;

/**
 * The bounds of a check of {@link AnyDeployment}.
 *
 * @param happenings how many there are in a run, waits included
 * @param interruptions how many of them come between two handlers, while work is under way. Holding
 *     back a message, for a while or for ever, is one too
 */
record Scenario(
    int witnesses, int processes, List<Happening> kinds, int happenings, int interruptions) {
  Scenario {
    kinds = List.copyOf(kinds);
  }

  static Scenario of(int happenings, int interruptions, Happening... kinds) {
    return new Scenario(3, 2, List.of(kinds), happenings, interruptions);
  }

  Scenario withWitnesses(int count) {
    return new Scenario(count, processes, kinds, happenings, interruptions);
  }

  Scenario withProcesses(int count) {
    return new Scenario(witnesses, count, kinds, happenings, interruptions);
  }

  boolean has(Happening kind) {
    return kinds.contains(kind);
  }
}
