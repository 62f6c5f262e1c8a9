package dev.piecewise.cli.bugs.schedule;

import dev.piecewise.checker.world.EnabledStep;
import java.util.List;
import java.util.function.Predicate;

/** Picks steps out. Each word must fit, as in {@code Append|Install 0>1,2 term=3}. */
record Pattern(String text, List<Predicate<EnabledStep>> words) implements Predicate<EnabledStep> {
  static Pattern of(String text) {
    return new Pattern(text, List.of(text.split(" +")).stream().map(Pattern::word).toList());
  }

  @Override
  public boolean test(EnabledStep step) {
    return words.stream().allMatch(word -> word.test(step));
  }

  private static Predicate<EnabledStep> word(String word) {
    if (word.startsWith("!")) {
      return word(word.substring(1)).negate();
    } else if (word.startsWith("@")) {
      Predicate<Integer> nodes = nodes(word.substring(1));
      return step -> nodes.test(nodeOf(step));
    } else if (word.contains(">")) {
      String[] ends = word.split("<?>", 2);
      Predicate<EnabledStep> forth = link(ends[0], ends[1]);
      return word.contains("<>") ? forth.or(link(ends[1], ends[0])) : forth;
    } else if (word.matches("[A-Z][A-Za-z_|]+")) {
      List<String> kinds = List.of(word.split("\\|"));
      return step -> kinds.contains(step.stepInput.kind());
    }
    return step -> step.stepInput.toString().contains(word);
  }

  private static Predicate<EnabledStep> link(String from, String to) {
    Predicate<Integer> senders = nodes(from);
    Predicate<Integer> receivers = nodes(to);
    return step ->
        step.isRemoteMessage() && senders.test(step.fromNode) && receivers.test(nodeOf(step));
  }

  private static Predicate<Integer> nodes(String list) {
    return list.equals("*") ? _ -> true : Stage.numbers(list)::contains;
  }

  private static int nodeOf(EnabledStep step) {
    return step.target.address().node();
  }
}
