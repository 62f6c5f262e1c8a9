package dev.piecewise.checker.trace;

import static dev.piecewise.checker.value.TraceText.oneLine;

import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.value.TraceText;
import dev.piecewise.checker.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A run as text. Steps are named by their events, not by positions or seeds, so a trace means the
 * same in any JVM and outlives most changes to the code.
 *
 * @param suite the class that can find the check, or empty
 * @param headline the violation that it ends in
 */
public record Trace(String check, String suite, String headline, List<Entry> entries) {
  static final String INDENT = "      ";
  static final String CHOICES = "choices ";
  static final String CUT = "cut short, with effects done: ";

  /** As it is stored beside its bug, at half the size. A replay prints the effects anew. */
  public Trace withoutEffects() {
    return new Trace(check, suite, headline, entries.stream().map(Entry::withoutEffects).toList());
  }

  boolean hasEffects() {
    return entries.stream().anyMatch(entry -> !entry.effects.isEmpty());
  }

  /** One step, and what its handler did. */
  public record Entry(String input, List<Integer> choices, int cut, List<String> effects) {
    /** The reaction is null if there was no handler, or it did not return. */
    public static Entry of(Step step, HandlerEffects handlerEffects) {
      var effects = new ArrayList<String>();
      if (handlerEffects != null) {
        effects.addAll(handlerEffects.notes);
        handlerEffects.emissions.stream()
            .limit(step.cut() == Step.WHOLE ? Long.MAX_VALUE : step.cut())
            .forEach(each -> effects.add(oneLine(each)));
      }
      return new Entry(
          oneLine(step.input()),
          step.choices(),
          step.cut(),
          effects.stream().map(TraceText::oneLine).toList());
    }

    /** What to call an input, given all that were possible. Different ones may print alike. */
    public static String nameOf(StepInput stepInput, List<StepInput> possible) {
      String text = oneLine(stepInput);
      var namesakes = new ArrayList<StepInput>();
      for (StepInput each : possible) {
        if (each.getClass() == stepInput.getClass()
            && mayBeCalled(each, text, true)
            && namesakes.stream().noneMatch(each::isExactly)
            && oneLine(each).equals(text)) {
          namesakes.add(each);
        }
      }
      int rank =
          IntStream.range(0, namesakes.size())
              .filter(at -> namesakes.get(at).isExactly(stepInput))
              .findFirst()
              .orElse(namesakes.indexOf(stepInput));
      return rank > 0 ? text + " (namesake " + rank + ")" : text;
    }

    /** The input that this entry names, if it is possible. */
    public Optional<StepInput> among(List<StepInput> possible) {
      return possible.stream()
          .filter(each -> mayName(each, true))
          .filter(each -> input.startsWith(oneLine(each)))
          .filter(each -> nameOf(each, possible).equals(input))
          .findFirst();
    }

    /** Takes whether a message must be of the same class. */
    boolean mayName(StepInput stepInput, boolean ofItsClass) {
      return mayBeCalled(stepInput, input, ofItsClass);
    }

    /** Far cheaper than to print a message, and in a large system thousands are possible. */
    private static boolean mayBeCalled(StepInput stepInput, String name, boolean ofItsClass) {
      return switch (stepInput) {
        case StepInput.Deliver(var message) ->
            name.startsWith("deliver ") && mayBeIn(message, name, ofItsClass);
        case StepInput.Duplicate(var message) ->
            name.startsWith("deliver a") && mayBeIn(message, name, ofItsClass);
        case StepInput.Lose(var message) ->
            name.startsWith("lose ") && mayBeIn(message, name, ofItsClass);
        case StepInput.Act _ -> name.contains(" chooses to ");
        default -> !name.startsWith("deliver ") && !name.startsWith("lose ");
      };
    }

    private static boolean mayBeIn(InFlightMessage message, String name, boolean ofItsClass) {
      return (!ofItsClass || name.contains(Values.nameOfRecord(message.message())))
          && name.contains(oneLine(message.to()));
    }

    Entry withoutEffects() {
      return new Entry(input, choices, cut, List.of());
    }

    public Entry named(String name) {
      return new Entry(name, choices, cut, effects);
    }

    public String text(int number) {
      var lines =
          new StringJoiner("\n" + INDENT, "", "\n")
              .add(String.format(Locale.ROOT, "%3d. %s", number, input));
      if (!choices.isEmpty()) {
        lines.add(CHOICES + choices.stream().map(String::valueOf).collect(Collectors.joining(" ")));
      }
      effects.forEach(lines::add);
      if (cut != Step.WHOLE) {
        lines.add(CUT + cut);
      }
      return lines.toString();
    }
  }
}
