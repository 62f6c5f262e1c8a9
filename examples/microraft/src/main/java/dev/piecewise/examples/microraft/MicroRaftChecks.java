package dev.piecewise.examples.microraft;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.examples.microraft.Setup.Extra;
import dev.piecewise.examples.microraft.Setup.Guard;
import dev.piecewise.machine.Crash;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each release, in each group, must behave as a linearizable register. The faults and the search
 * are the same for all. A bare check uses the library as it is, and a guarded one avoids the bugs
 * that are known. Many fail, so all are on request.
 */
public final class MicroRaftChecks implements Suite {
  private static final Setup THREE = Setup.of(3, 0);
  private static final Setup FIVE = Setup.of(5, 0);
  private static final Map<String, Setup> GROUPS =
      new TreeMap<>(
          Map.of(
              "three", THREE,
              "three-and-learner", Setup.of(3, 1),
              "five", FIVE,
              "five-and-learners", Setup.of(5, 2),
              "snapshots", THREE.with(Extra.SNAPSHOTS),
              "changes", Setup.of(3, 2).with(Extra.CHANGES)));

  private static final Search SEARCH =
      Search.deep(Bounds.standard().crashes(4).duplicates(4), 20_000, 600, Search.Strategy.SWARM);

  @Override
  public List<Check> checks() {
    var checks = new ArrayList<Check>();
    for (Release release : Release.values()) {
      GROUPS.forEach(
          (group, setup) -> {
            checks.add(check(release, "bare." + group, setup.without(Guard.values())));
            checks.add(check(release, "guarded." + group, setup));
          });
      for (Guard guard : Guard.values()) {
        String name = "without-" + guard.name().toLowerCase(Locale.ROOT).replace('_', '-');
        Setup smallest =
            switch (guard) {
              case ONE_READ_AT_A_TIME, DROPPING_OLD_ANSWERS -> THREE;
              case DOUBTING_LATE_REFUSALS -> FIVE;
              case CAREFUL_REMOVALS -> Setup.of(4, 0).with(Extra.CHANGES);
            };
        checks.add(check(release, name, smallest.without(guard)));
      }
      checks.add(check(release, "strict", THREE.with(Extra.SNAPSHOTS).with(Extra.STRICT)));
    }
    return checks;
  }

  private static Check check(Release release, String name, Setup setup) {
    Check check =
        Check.named("microraft." + release.version + "." + name)
            .drives(release.in(setup))
            .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
            .reachesMark("a read sees a write of an earlier leader", "a restarted node answers")
            .search(SEARCH)
            .onRequest();
    check = setup.has(Extra.SNAPSHOTS) ? check.reachesMark("a snapshot is installed") : check;
    return setup.has(Extra.CHANGES) ? check.reachesMark("the members change") : check;
  }
}
