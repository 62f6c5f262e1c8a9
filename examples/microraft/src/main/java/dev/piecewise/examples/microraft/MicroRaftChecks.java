package dev.piecewise.examples.microraft;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.examples.microraft.Setup.Guard;
import dev.piecewise.machine.Crash;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each release, in each group, must behave as a linearizable register. The faults, the requests and
 * the search are the same for all. A check's name ends with the guard that it does without.
 */
public final class MicroRaftChecks implements Suite {
  private static final Map<String, Setup> GROUPS =
      new TreeMap<>(
          Map.of(
              "three", Setup.of(3, 0),
              "three-and-learner", Setup.of(3, 1),
              "three-with-snapshots", Setup.of(3, 0).withSnapshots(),
              "five", Setup.of(5, 0),
              "five-and-learners", Setup.of(5, 2)));

  @Override
  public List<Check> checks() {
    var checks = new ArrayList<Check>();
    for (Release release : Release.values()) {
      GROUPS.forEach(
          (group, setup) -> {
            checks.add(check(release, "guarded." + group, setup));
            checks.add(check(release, "bare." + group, setup.without(Guard.values())));
            for (Guard guard : Guard.values()) {
              String name = guard.name().toLowerCase(Locale.ROOT).replace('_', '-');
              checks.add(check(release, "without." + name + "." + group, setup.without(guard)));
            }
          });
    }
    return checks;
  }

  private static Check check(Release release, String name, Setup setup) {
    return Check.named("microraft-" + release.version + "." + name)
        .drives(release.in(setup))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .reachesMark("a read sees a write of an earlier leader", "a restarted node answers")
        .reachesMark(setup.snapshots() ? new String[] {"a snapshot is installed"} : new String[0])
        .search(
            Search.deep(
                Bounds.standard().crashes(4).duplicates(4), 20_000, 600, Search.Strategy.SWARM))
        .onRequest();
  }
}
