package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.agent.StaticUses;
import dev.piecewise.checker.value.ReachableContents;
import java.util.List;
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
   * A change may be undone before the search ends, so a handler's reads compare too. The first
   * shows whatever another handler has left. The rest may show a scratch table.
   */
  private static final int READS_COMPARED_IN_A_HANDLER = 4;

  private static final String CHANGED =
      "static state has changed, which all nodes and runs share: ";
  private static final String ADVICE = ". Keep it in a machine, or fill it in a static initializer";

  // A change outlasts its search, and the next one may merely repeat it. So these are of the JVM.
  private static final Map<String, FirstSight> FIRST_SIGHTS = new ConcurrentHashMap<>();
  private static final Set<String> CHANGED_FIELDS = ConcurrentHashMap.newKeySet();

  /** The fields that this search uses, and whether their contents need comparing. */
  private final Map<String, Boolean> used = new ConcurrentHashMap<>();

  StaticState() {}

  @Override
  public boolean readAgain(String field) {
    Boolean compares = used.get(field);
    if (compares != null
        && compares
        && NondeterminismDetector.countRead(field) <= READS_COMPARED_IN_A_HANDLER
        && hasChanged(field)) {
      used.put(field, false);
    }
    return compares != null;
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
    used.putIfAbsent(field, FIRST_SIGHTS.get(field).contents.mayChange() && !hasChanged(field));
  }

  @Override
  public void written(String field) {
    CHANGED_FIELDS.add(field);
    used.putIfAbsent(field, false);
  }

  /** Why the search cannot pass, if any of them has changed, or could do so unseen. */
  public Optional<String> objection() {
    List<String> fields = used.keySet().stream().sorted().toList();
    return fields.stream()
        .filter(StaticState::hasChanged)
        .reduce((some, next) -> some + ", " + next)
        .map(changed -> CHANGED + changed + ADVICE)
        .or(() -> fields.stream().flatMap(field -> unseenIn(field).stream()).findFirst())
        .map(why -> SearchInconclusive.unrepeatable(why).getMessage());
  }

  private static Optional<String> unseenIn(String field) {
    return FIRST_SIGHTS
        .get(field)
        .contents
        .opaquePart()
        .map(
            type ->
                "the static field %s holds a %s, whose contents all nodes and runs may share. Keep them in a machine"
                    .formatted(field, type.getSimpleName()));
  }

  private static boolean hasChanged(String field) {
    FirstSight first = FIRST_SIGHTS.get(field);
    if (!CHANGED_FIELDS.contains(field) && first.contents.hasChanged()) {
      CHANGED_FIELDS.add(field);
    }
    return CHANGED_FIELDS.contains(field);
  }
}
