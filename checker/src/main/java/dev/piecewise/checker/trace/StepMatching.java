package dev.piecewise.checker.trace;

import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.value.TraceText;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * How closely a step must resemble an entry of a trace. Each level tries the stricter ones first.
 */
public enum StepMatching {
  /** By the whole text. */
  EXACT,
  /** By its kind, its two ends, and the fields that both the trace and the code have. */
  SHARED_FIELDS,
  /** By its kind and its two ends, even if the message has gained or lost a wrapper. */
  NEAREST;

  private static final Pattern NAMESAKE = Pattern.compile(" \\(namesake (\\d{1,9})\\)$");
  private static final Pattern MESSAGE_NAME = Pattern.compile("\\b[A-Z]\\w*");

  /** The input that an entry stands for, if it is possible. */
  public Optional<StepInput> find(Trace.Entry entry, List<StepInput> possible) {
    Optional<StepInput> exact = entry.among(possible);
    if (exact.isPresent() || this == EXACT) {
      return exact;
    }
    Matcher namesake = NAMESAKE.matcher(entry.input());
    int rank = namesake.find() ? Integer.parseInt(namesake.group(1)) : 0;
    var wanted = new StepText(namesake.replaceFirst(""));
    List<Candidate> candidates = candidatesFor(entry, possible, true);
    List<Candidate> agreeing =
        candidates.stream().filter(each -> each.text.agreesWith(wanted)).toList();
    if (!agreeing.isEmpty()) {
      return Optional.of(agreeing.get(Math.min(rank, agreeing.size() - 1)).input);
    }
    return this == NEAREST
        ? nearest(wanted, candidates)
            .or(() -> nearest(wanted, candidatesFor(entry, possible, false)))
        : Optional.empty();
  }

  private static List<Candidate> candidatesFor(
      Trace.Entry entry, List<StepInput> possible, boolean ofItsClass) {
    return possible.stream()
        .filter(each -> entry.mayName(each, ofItsClass))
        .distinct()
        .map(each -> new Candidate(each, new StepText(TraceText.oneLine(each))))
        .toList();
  }

  private static Optional<StepInput> nearest(StepText wanted, List<Candidate> candidates) {
    return candidates.stream()
        .filter(each -> isSameKind(wanted, each.text))
        .max(Comparator.comparingLong(each -> each.text.fieldsInCommonWith(wanted)))
        .map(Candidate::input);
  }

  /** Whether a step did what it did before. */
  boolean isSame(Trace.Entry before, Trace.Entry now) {
    if (this == EXACT || before.equals(now)) {
      return before.equals(now);
    }
    return before.choices().equals(now.choices())
        && before.cut() == now.cut()
        && before.effects().size() == now.effects().size()
        && IntStream.range(0, now.effects().size())
            .allMatch(
                at ->
                    new StepText(before.effects().get(at))
                        .agreesWith(new StepText(now.effects().get(at))));
  }

  private static boolean isSameKind(StepText one, StepText other) {
    return one.outline().equals(other.outline()) || wraps(one, other) || wraps(other, one);
  }

  private static boolean wraps(StepText outer, StepText inner) {
    Matcher name = MESSAGE_NAME.matcher(inner.outline());
    return name.find()
        && outer.holds(name.group())
        && name.replaceFirst("").equals(MESSAGE_NAME.matcher(outer.outline()).replaceFirst(""));
  }

  private record Candidate(StepInput input, StepText text) {}
}
