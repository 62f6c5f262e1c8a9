package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.StaticUses;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The static fields that one search uses. They are part of no state, so if one changes, it carries
 * news from node to node and from run to run, and a pass means nothing.
 */
public final class StaticState implements StaticUses {
  private record FirstSight(Object value, Object picture) {}

  private static final String CHANGED =
      "static state has changed, which all nodes and runs share: ";
  private static final String ADVICE = ". Keep it in a machine, or fill it in a static initializer";

  // A change outlasts its search, and the next one may merely repeat it. So these are of the JVM.
  private static final Map<String, FirstSight> FIRST_SIGHTS = new ConcurrentHashMap<>();
  private static final Set<String> WRITTEN = ConcurrentHashMap.newKeySet();

  private final Set<String> used = ConcurrentHashMap.newKeySet();

  StaticState() {}

  @Override
  public boolean has(String field) {
    return used.contains(field);
  }

  @Override
  public void read(String field, Object value) {
    FirstSight known = FIRST_SIGHTS.get(field);
    if (known == null || known.value != value) {
      FIRST_SIGHTS.merge(
          field,
          new FirstSight(value, pictureOf(value)),
          (first, now) -> first.value == value ? first : now);
    }
    used.add(field);
  }

  @Override
  public void written(String field) {
    WRITTEN.add(field);
    used.add(field);
  }

  /** Why the search cannot pass, if any of them has changed. */
  public Optional<String> objection() {
    return used.stream()
        .filter(StaticState::hasChanged)
        .sorted()
        .reduce((some, next) -> some + ", " + next)
        .map(fields -> SearchInconclusive.unrepeatable(CHANGED + fields + ADVICE).getMessage());
  }

  private static boolean hasChanged(String field) {
    FirstSight first = FIRST_SIGHTS.get(field);
    return WRITTEN.contains(field) || !first.picture.equals(pictureOf(first.value));
  }

  /**
   * Of a collection that cannot be copied there is only the size, and of other such things nothing.
   */
  private static Object pictureOf(Object value) {
    try {
      return ObjectSnapshot.of(value);
    } catch (CannotCopy _) {
      return switch (value) {
        case Map<?, ?> map -> map.size();
        case Collection<?> elements -> elements.size();
        default -> 0;
      };
    } catch (ConcurrentModificationException changing) {
      return changing; // It equals no other picture.
    }
  }
}
