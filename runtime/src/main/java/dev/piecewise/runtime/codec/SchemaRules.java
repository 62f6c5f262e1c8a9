package dev.piecewise.runtime.codec;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether a codec reads all that an earlier one wrote, from their {@linkplain
 * Codec#schema() schemas}. These changes keep earlier bytes readable:
 *
 * <ul>
 *   <li>adding a type, an interface or an enum constant;
 *   <li>appending a component that is a primitive or a container, since earlier bytes give it zero
 *       or empty. Any other would be null;
 *   <li>widening an {@code int} to a {@code long};
 *   <li>{@linkplain TypeTable retiring} a field, and with it the types that no other field holds.
 * </ul>
 *
 * A type that earlier bytes can still hold must stay, if only as a record with no components.
 */
final class SchemaRules {
  /** The type, the field, and what is said of the field. */
  private static final Pattern FIELD = Pattern.compile("(#-?\\d+) (\\d+) (.*)");

  private static final Pattern TYPE = Pattern.compile("#-?\\d+");
  private static final Pattern ABSENT_IS_A_VALUE =
      Pattern.compile(
          "\\w+: (boolean|byte|char|short|int|long|float|double"
              + "|(List|Set|Map|Optional|NavigableSet|NavigableMap)<.*)");

  private final List<String> earlier;
  private final List<String> current;
  private final Set<String> currentFacts;
  private final Set<String> heldTypes;

  SchemaRules(List<String> earlier, List<String> current) {
    this.earlier = earlier;
    this.current = current;
    this.currentFacts = Set.copyOf(current);
    this.heldTypes = heldTypes();
  }

  /** The earlier facts that no longer hold, and the current ones that earlier bytes cannot meet. */
  List<String> violations() {
    return Stream.concat(
            earlier.stream().filter(fact -> !holds(fact)),
            current.stream()
                .filter(this::readsAsNull)
                .map(fact -> fact + " is new, and would read as null: make it an Optional"))
        .toList();
  }

  /** The types that earlier bytes can hold outside the fields that are now retired. */
  private Set<String> heldTypes() {
    var held = new HashSet<String>();
    var unvisited = new ArrayDeque<String>();
    earlier.stream()
        .filter(fact -> fact.endsWith(TypeRegistry.ROOT))
        .forEach(fact -> unvisited.add(subjectOf(fact)));
    while (!unvisited.isEmpty()) {
      String type = unvisited.remove();
      if (!held.add(type)) {
        continue;
      }
      for (String fact : earlier) {
        Matcher field = FIELD.matcher(fact);
        if (field.matches() && field.group(1).equals(type) && !isRetired(field)) {
          TYPE.matcher(field.group(3)).results().forEach(found -> unvisited.add(found.group()));
        }
      }
    }
    return held;
  }

  private boolean holds(String fact) {
    if (currentFacts.contains(fact) || currentFacts.contains(fact.replaceAll(": int$", ": long"))) {
      return true;
    }
    Matcher field = FIELD.matcher(fact);
    boolean isOfAType = fact.startsWith("#") && !fact.contains(" is ");
    return (field.matches() && isRetired(field))
        || (isOfAType && !heldTypes.contains(subjectOf(fact)));
  }

  private boolean readsAsNull(String fact) {
    Matcher field = FIELD.matcher(fact);
    return field.matches()
        && heldTypes.contains(field.group(1))
        && field.group(3).contains(": ")
        && !ABSENT_IS_A_VALUE.matcher(field.group(3)).matches()
        && earlier.stream().noneMatch(old -> old.startsWith(prefixOf(field)));
  }

  private boolean isRetired(Matcher field) {
    return currentFacts.contains(prefixOf(field) + TypeTable.RETIRED);
  }

  private static String prefixOf(Matcher field) {
    return field.group(1) + " " + field.group(2) + " ";
  }

  private static String subjectOf(String fact) {
    return fact.split(" ", 2)[0];
  }
}
