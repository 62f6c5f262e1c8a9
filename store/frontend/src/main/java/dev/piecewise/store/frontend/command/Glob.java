package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A pattern for SCAN: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and {@code \} to quote.
 *
 * @param visible unless there are none, a key must match one of these too
 */
public record Glob(Bytes pattern, List<Glob> visible) {
  public static final Glob EVERYTHING = new Glob(Bytes.of("*"));

  /** An empty class matches no byte, so this matches no key. */
  static final Glob NOTHING = new Glob(Bytes.of("[]"));

  private static final int MISMATCH = -1;

  public Glob(Bytes pattern) {
    this(pattern, List.of());
  }

  /** This for a user who may read only what those match. */
  public Glob within(List<Glob> readable) {
    return readable.isEmpty() ? NOTHING : new Glob(pattern, readable);
  }

  public boolean matches(Bytes key) {
    return (visible.isEmpty() || anyMatches(visible, key)) && matchesPattern(key);
  }

  public static boolean anyMatches(List<Glob> globs, Bytes key) {
    for (Glob glob : globs) {
      if (glob.matches(key)) {
        return true;
      }
    }
    return false;
  }

  /** Only the latest star is ever retried, so no pattern takes exponential time. */
  private boolean matchesPattern(Bytes key) {
    int position = 0;
    int index = 0;
    int afterStar = MISMATCH;
    int starEnd = 0;
    while (index < key.length()) {
      if (isAt(position, '*')) {
        afterStar = ++position;
        if (position == pattern.length()) {
          return true;
        }
        starEnd = index;
        continue;
      }
      position = step(position, key.at(index++));
      if (position == MISMATCH) {
        if (afterStar == MISMATCH) {
          return false;
        }
        position = afterStar;
        index = ++starEnd;
      }
    }
    while (isAt(position, '*')) {
      position++;
    }
    return position == pattern.length();
  }

  /** Whether it is plain that every key with this prefix matches. */
  public boolean matchesAllWith(Bytes prefix) {
    int last = pattern.length() - 1;
    boolean simple = IntStream.range(0, last).noneMatch(at -> isAt(at, '[') || isAt(at, '\\'));
    return last >= 0 && simple && isAt(last, '*') && matches(prefix);
  }

  /** What every key that matches begins with. */
  Bytes literalPrefix() {
    var prefix = new byte[pattern.length()];
    int length = 0;
    for (int position = 0;
        position < pattern.length() && "*?[".indexOf(pattern.at(position)) < 0;
        position++) {
      position += isQuote(position) ? 1 : 0;
      prefix[length++] = (byte) pattern.at(position);
    }
    return Bytes.wrap(prefix).slice(0, length);
  }

  /** The position after the element at {@code position}, if that matches one byte. */
  private int step(int position, int wanted) {
    if (position == pattern.length()) {
      return MISMATCH;
    }
    if (isAt(position, '?')) {
      return position + 1;
    }
    if (isAt(position, '[')) {
      return stepOverClass(position + 1, wanted);
    }
    int literal = isQuote(position) ? position + 1 : position;
    return pattern.at(literal) == wanted ? literal + 1 : MISMATCH;
  }

  private int stepOverClass(int start, int wanted) {
    boolean negated = isAt(start, '^');
    boolean found = false;
    int position = negated ? start + 1 : start;
    while (position < pattern.length() && !isAt(position, ']')) {
      if (isQuote(position)) {
        found |= pattern.at(position + 1) == wanted;
        position += 2;
      } else if (position + 2 < pattern.length() && isAt(position + 1, '-')) {
        int one = pattern.at(position);
        int other = pattern.at(position + 2);
        found |= Math.min(one, other) <= wanted && wanted <= Math.max(one, other);
        position += 3;
      } else {
        found |= pattern.at(position++) == wanted;
      }
    }
    return found != negated ? Math.min(position + 1, pattern.length()) : MISMATCH;
  }

  private boolean isQuote(int position) {
    return isAt(position, '\\') && position + 1 < pattern.length();
  }

  private boolean isAt(int position, char special) {
    return position < pattern.length() && pattern.at(position) == special;
  }
}
