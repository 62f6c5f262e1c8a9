package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.agent.StaticUses;
import dev.piecewise.checker.value.ReachableContents;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The static fields that one search uses. They are part of no state, so if one changes, it carries
 * news from node to node and from run to run, and a pass means nothing.
 */
public final class StaticState implements StaticUses {
  private record FirstSight(Object value, ReachableContents contents) {}

  /**
   * A change may be undone before the search ends, so each handler's reads compare too, up to this
   * size.
   */
  private static final int MOST_PARTS_FOR_EACH_HANDLER = 256;

  /** The first shows whatever another handler has left. The rest may show a scratch table. */
  private static final int READS_COMPARED_IN_A_HANDLER = 4;

  /** A larger field is compared at its first reads, and then as seldom as it is large. */
  private static final int PARTS_FOR_FIRST_READS = 20_000;

  private static final String CHANGED =
      "static state has changed, which all nodes and runs share: ";
  private static final String ADVICE = ". Keep it in a machine, or fill it in a static initializer";

  // A change outlasts its search, and the next one may merely repeat it. So these are of the JVM.
  private static final Map<String, FirstSight> FIRST_SIGHTS = new ConcurrentHashMap<>();
  private static final Set<String> CHANGED_FIELDS = ConcurrentHashMap.newKeySet();

  /** A field that this search uses. Threads may lose counts, which only shifts a comparison. */
  private static final class Use {
    /** Zero if its contents need no comparing. */
    private final int parts;

    private long reads;

    Use(int parts) {
      this.parts = parts;
    }

    boolean comparesThisRead(String field) {
      return parts <= MOST_PARTS_FOR_EACH_HANDLER
          ? parts > 0 && NondeterminismDetector.countRead(field) <= READS_COMPARED_IN_A_HANDLER
          : ++reads * parts <= PARTS_FOR_FIRST_READS || reads % parts == 0;
    }
  }

  private final Map<String, Use> used = new ConcurrentHashMap<>();

  StaticState() {}

  @Override
  public boolean readAgain(String field) {
    Use use = used.get(field);
    if (use != null && use.comparesThisRead(field) && hasChanged(field)) {
      used.put(field, new Use(0));
    }
    return use != null;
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
    used.putIfAbsent(field, new Use(contents.mayChange() ? contents.size() : 0));
  }

  @Override
  public void written(String field) {
    CHANGED_FIELDS.add(field);
    used.putIfAbsent(field, new Use(0));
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
