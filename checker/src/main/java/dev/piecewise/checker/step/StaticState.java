package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.StaticUses;
import dev.piecewise.checker.value.ReachableContents;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The static fields that one search uses. They are part of no state, so if one changes, it carries
 * news from node to node and from run to run, and a pass means nothing.
 */
public final class StaticState implements StaticUses {
  private record FirstSight(Object value, ReachableContents contents) {}

  // A change may be undone before the search ends, so a field's first reads also compare it.
  private static final int MOST_COMPARISONS = 200;
  private static final int MOST_PARTS_COMPARED = 20_000;

  private static final String CHANGED =
      "static state has changed, which all nodes and runs share: ";
  private static final String ADVICE = ". Keep it in a machine, or fill it in a static initializer";

  // A change outlasts its search, and the next one may merely repeat it. So these are of the JVM.
  private static final Map<String, FirstSight> FIRST_SIGHTS = new ConcurrentHashMap<>();
  private static final Set<String> CHANGED_FIELDS = ConcurrentHashMap.newKeySet();

  /** Each with how many more of its reads are to compare it. */
  private final Map<String, AtomicInteger> used = new ConcurrentHashMap<>();

  StaticState() {}

  @Override
  public boolean readAgain(String field) {
    AtomicInteger left = used.get(field);
    if (left != null && left.get() > 0) {
      left.set(hasChanged(field) ? 0 : left.get() - 1);
    }
    return left != null;
  }

  @Override
  public void read(String field, Object value) {
    FirstSight known = FIRST_SIGHTS.get(field);
    if (known == null || known.value != value) {
      FIRST_SIGHTS.merge(
          field,
          new FirstSight(value, new ReachableContents(value)),
          (first, now) -> first.value == value ? first : now);
    }
    ReachableContents contents = FIRST_SIGHTS.get(field).contents;
    used.putIfAbsent(
        field,
        new AtomicInteger(Math.min(MOST_COMPARISONS, MOST_PARTS_COMPARED / contents.size())));
  }

  @Override
  public void written(String field) {
    CHANGED_FIELDS.add(field);
    used.putIfAbsent(field, new AtomicInteger());
  }

  /** Why the search cannot pass, if any of them has changed. */
  public Optional<String> objection() {
    return used.keySet().stream()
        .filter(StaticState::hasChanged)
        .sorted()
        .reduce((some, next) -> some + ", " + next)
        .map(fields -> SearchInconclusive.unrepeatable(CHANGED + fields + ADVICE).getMessage());
  }

  private static boolean hasChanged(String field) {
    FirstSight first = FIRST_SIGHTS.get(field);
    if (!CHANGED_FIELDS.contains(field)
        && first.contents.mayChange()
        && !first.contents.isSameAs(new ReachableContents(first.value))) {
      CHANGED_FIELDS.add(field);
    }
    return CHANGED_FIELDS.contains(field);
  }
}
