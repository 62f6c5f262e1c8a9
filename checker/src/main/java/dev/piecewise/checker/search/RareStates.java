package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Reaction;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.world.History;
import dev.piecewise.checker.world.Ready;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Remembers how to get to states of kinds that runs seldom reach, so that later runs can begin
 * there. A state's kind is what one machine just did and did before that, with the marks and
 * crashes of the run so far. It needs no help from the user.
 */
final class RareStates {
  private static final int MOST_KINDS = 20_000;
  private static final int TOURNAMENT = 8;

  private static final class Kind {
    History history;
    int origin;
    int visits;
  }

  private final Map<Long, Kind> byHash = new HashMap<>();
  private final List<Kind> kinds = new ArrayList<>();
  private final IdentityHashMap<Route, Long> lastDeed = new IdentityHashMap<>();
  private final Set<String> marks = new HashSet<>();

  /** A way to a rare state, and how many of its steps belong to an earlier stage. */
  record Way(History history, int origin) {}

  /** Begins a run, and returns where from, or null for the beginning. */
  Way beginRun(SplittableRandom random) {
    lastDeed.clear();
    marks.clear();
    if (kinds.isEmpty() || random.nextInt(TOURNAMENT) == 0) {
      return null;
    }
    Kind rarest =
        random
            .ints(TOURNAMENT, 0, kinds.size())
            .mapToObj(kinds::get)
            .min(Comparator.comparingInt(kind -> kind.visits))
            .orElseThrow();
    rarest.visits++;
    return new Way(rarest.history, rarest.origin);
  }

  void visit(World world, Ready step, int origin) {
    Reaction reaction = world.lastReaction();
    if (reaction == null || (reaction.emissions.isEmpty() && reaction.marks.isEmpty())) {
      return;
    }
    long deed = Features.nameOf(step.input).hashCode();
    for (Emission emission : reaction.emissions) {
      deed =
          Features.mix(
              deed,
              emission.envelope() == null
                  ? 0
                  : Features.nameOf(emission.envelope().message()).hashCode());
    }
    marks.addAll(reaction.marks);
    long before = Objects.requireNonNullElse(lastDeed.put(step.target.home, deed), 0L);
    long hash = Features.mix(Features.mix(deed, before), 31L * marks.hashCode() + world.crashes());
    Kind kind = byHash.get(hash);
    if (kind == null && kinds.size() < MOST_KINDS) {
      kind = new Kind();
      byHash.put(hash, kind);
      kinds.add(kind);
    }
    if (kind != null && (kind.visits++ == 0 || world.history().length() < kind.history.length())) {
      kind.history = world.history();
      kind.origin = origin;
    }
  }
}
