package dev.piecewise.checker.plant;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One change to one file. It is placed by its text alone, since line numbers and indentation move
 * with every edit. Where its neighbours have changed too, less of them must match.
 *
 * @param lines each starts with a space, a minus or a plus
 */
record Hunk(String file, List<String> lines) {
  /** The text with this change made. A place that is in any doubt is no place. */
  List<String> applyTo(List<String> text) {
    int above = contextAtStart(lines);
    int below = contextAtStart(lines.reversed());
    for (int ignored = 0; ignored <= above + below; ignored++) {
      for (int top = Math.max(0, ignored - below); top <= Math.min(ignored, above); top++) {
        List<String> kept = lines.subList(top, lines.size() - (ignored - top));
        List<String> old = without('+', kept);
        int[] places = placesOf(old, text);
        if (places.length == 1 && old.stream().anyMatch(Hunk::isTelling)) {
          var changed = new ArrayList<>(text.subList(0, places[0]));
          changed.addAll(without('-', kept));
          changed.addAll(text.subList(places[0] + old.size(), text.size()));
          return changed;
        }
      }
    }
    throw new BadPatch(file + " has no one place for:\n" + String.join("\n", lines));
  }

  /** A brace or a blank line that happens to be unique says nothing about where a change goes. */
  private static boolean isTelling(String line) {
    return line.chars().anyMatch(Character::isLetter);
  }

  private static int contextAtStart(List<String> lines) {
    return (int) lines.stream().takeWhile(line -> line.charAt(0) == ' ').count();
  }

  private static List<String> without(char sign, List<String> lines) {
    return lines.stream()
        .filter(line -> line.charAt(0) != sign)
        .map(line -> line.substring(1))
        .toList();
  }

  private static int[] placesOf(List<String> wanted, List<String> text) {
    return IntStream.rangeClosed(0, text.size() - wanted.size())
        .filter(
            start ->
                IntStream.range(0, wanted.size())
                    .allMatch(i -> wanted.get(i).strip().equals(text.get(start + i).strip())))
        .toArray();
  }
}
