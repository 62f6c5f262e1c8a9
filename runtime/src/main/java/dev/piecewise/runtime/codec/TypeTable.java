package dev.piecewise.runtime.codec;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Explicit type numbers, read from a table with one line for each type:
 *
 * <pre>
 * 20 com.example.Put
 * 21 com.example.Colour RED=0 GREEN=1
 * 22 retired
 * 23 com.example.Paint retired:3,5
 * </pre>
 *
 * A rename changes one line and no encoded bytes. A retired number cannot be given out again. The
 * last line says that a record no longer has its fields 3 and 5. A first component is field 2.
 */
public final class TypeTable implements TypeNumbers {
  static final String RETIRED = "retired";

  private record Line(int number, Map<String, Integer> constants, Set<Integer> retiredFields) {}

  private final String source;
  private final Map<String, Line> byName = new HashMap<>();
  private final Set<Integer> taken = new HashSet<>();

  /** {@code source} names the table in error messages. A {@code #} begins a line of comment. */
  public TypeTable(String source, String text) {
    this.source = source;
    text.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).forEach(this::add);
  }

  private void add(String line) {
    require(
        line.matches("[1-9]\\d{0,8} \\S+(( \\w+=\\d{1,9})*| retired:\\d{1,4}(,\\d{1,4})*)"),
        "the line '%s' is not NUMBER TYPE [CONSTANT=NUMBER... | retired:FIELD,...]",
        line);
    String[] parts = line.split(" " + RETIRED + ":", -1);
    var retiredFields = new HashSet<Integer>();
    if (parts.length > 1) {
      for (String field : parts[1].split(",", -1)) {
        retiredFields.add(Integer.valueOf(field));
      }
    }
    String[] words = parts[0].split(" ", -1);
    int number = Integer.parseInt(words[0]);
    require(taken.add(number), "the number %d is used twice", number);
    var constants = new HashMap<String, Integer>();
    for (int i = 2; i < words.length; i++) {
      String[] pair = words[i].split("=", -1);
      Integer value = Integer.valueOf(pair[1]);
      require(
          !constants.containsValue(value) && constants.put(pair[0], value) == null,
          "%s of %s repeats a name or a number",
          words[i],
          words[1]);
    }
    require(
        words[1].equals(RETIRED)
            || byName.put(words[1], new Line(number, constants, Set.copyOf(retiredFields))) == null,
        "%s is listed twice",
        words[1]);
  }

  /** The binary names of the listed types. */
  public Set<String> names() {
    return Set.copyOf(byName.keySet());
  }

  @Override
  public int of(Class<?> type) {
    return lineOf(type).number();
  }

  @Override
  public int of(Enum<?> constant) {
    Class<?> type = constant.getDeclaringClass();
    Map<String, Integer> constants = lineOf(type).constants();
    require(
        constants.containsKey(constant.name()),
        "a constant has no number. Add '%s=%d' to the line of %s",
        constant.name(),
        constants.values().stream().max(Integer::compare).orElse(-1) + 1,
        type.getName());
    return constants.get(constant.name());
  }

  @Override
  public Set<Integer> retiredFieldsOf(Class<?> record) {
    return lineOf(record).retiredFields();
  }

  private Line lineOf(Class<?> type) {
    Line line = byName.get(type.getName());
    require(
        line != null,
        "a type has no number. Add the line 'NUMBER %s', with a number that is not there yet. If"
            + " the type was renamed or moved, change the name on its old line instead",
        type.getName());
    return line;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void require(boolean holds, String complaint, Object... details) {
    if (!holds) {
      throw new IllegalStateException("In " + source + ", " + complaint.formatted(details) + ".");
    }
  }
}
