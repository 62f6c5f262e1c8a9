package dev.piecewise.checker.trace;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A line of a trace, taken apart at the fields of the records in it. {@code deliver Vote(term=2) to
 * log@1} has the outline {@code deliver Vote to log@1} and one field. Each field's value is taken
 * apart in the same way.
 */
final class StepText {
  private static final String OUTLINE = "";
  private static final Pattern FIRST_FIELD = Pattern.compile("(?<=\\w)\\((\\w+)=");
  private static final Pattern NEXT_FIELD = Pattern.compile(", (\\w+)=");
  private static final Pattern QUOTED =
      Pattern.compile("(?<!\\w)'[^']*+'|\"(?:[^\"\\\\]|\\\\.)*+\"");

  /** The outline of each value, by the path of field names that leads to it. */
  private final Map<String, String> outlines = new HashMap<>();

  private final String text;
  private int at;

  StepText(String text) {
    this.text = text;
    readValue(OUTLINE);
  }

  /** The line without any field: the kind of step, and its two ends. */
  String outline() {
    return outlines.get(OUTLINE);
  }

  /** Whether the outlines are equal, and so is every field that both lines have. */
  boolean agreesWith(StepText other) {
    return outlines.entrySet().stream()
        .allMatch(
            each ->
                each.getValue()
                    .equals(other.outlines.getOrDefault(each.getKey(), each.getValue())));
  }

  /** How many fields of the same name, at any depth, have the same value in both. */
  long fieldsInCommonWith(StepText other) {
    var theirs = new HashMap<String, Integer>();
    other.outlines.forEach((path, value) -> theirs.merge(field(path, value), 1, Integer::sum));
    long common = 0;
    for (Map.Entry<String, String> each : outlines.entrySet()) {
      common += theirs.merge(field(each.getKey(), each.getValue()), -1, Integer::sum) >= 0 ? 1 : 0;
    }
    return common;
  }

  /** Whether a field holds a record of this name. */
  boolean holds(String recordName) {
    return outlines.containsValue(recordName);
  }

  private static String field(String path, String value) {
    return path.substring(path.lastIndexOf('.') + 1) + "=" + value;
  }

  private void readValue(String path) {
    var outline = new StringBuilder();
    int depth = 0;
    while (at < text.length() && (depth > 0 || path.equals(OUTLINE) || !isAtEndOfField())) {
      char next = text.charAt(at);
      Matcher quoted = next == '\'' || next == '"' ? matchHere(QUOTED) : null;
      Matcher field = next == '(' ? matchHere(FIRST_FIELD) : null;
      if (quoted != null) {
        outline.append(quoted.group());
        at = quoted.end();
      } else if (field != null) {
        // Its place in the outline tells a record from the others of one list.
        readFields(path + "/" + outline.length(), field);
      } else {
        depth += "([{".indexOf(next) >= 0 ? 1 : ")]}".indexOf(next) >= 0 ? -1 : 0;
        outline.append(next);
        at++;
      }
    }
    outlines.put(path, outline.toString());
  }

  private void readFields(String record, Matcher first) {
    for (Matcher field = first; field != null; field = matchHere(NEXT_FIELD)) {
      at = field.end();
      readValue(record + "." + field.group(1));
    }
    at = Math.min(at + 1, text.length());
  }

  private boolean isAtEndOfField() {
    return text.charAt(at) == ')' || (text.charAt(at) == ',' && matchHere(NEXT_FIELD) != null);
  }

  private Matcher matchHere(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(at, text.length()).useTransparentBounds(true);
    return matcher.lookingAt() ? matcher : null;
  }
}
