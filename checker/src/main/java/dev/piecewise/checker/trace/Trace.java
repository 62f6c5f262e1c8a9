package dev.piecewise.checker.trace;

import static dev.piecewise.checker.value.TraceText.oneLine;

import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.value.TraceText;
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
            && mayBeCalled(each, text)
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
          .filter(this::mayName)
          .filter(each -> input.startsWith(nameOf(each, List.of())))
          .filter(each -> nameOf(each, possible).equals(input))
          .findFirst();
    }

    boolean mayName(StepInput stepInput) {
      return mayBeCalled(stepInput, input);
    }

    /** Far cheaper than to print a message, and in a large system thousands are possible. */
    private static boolean mayBeCalled(StepInput stepInput, String name) {
      return switch (stepInput) {
        case StepInput.Deliver(var inFlightMessage) ->
            name.startsWith("deliver ") && mayBeIn(inFlightMessage, name);
        case StepInput.Duplicate(var inFlightMessage) ->
            name.startsWith("deliver a") && mayBeIn(inFlightMessage, name);
        case StepInput.Lose(var inFlightMessage) ->
            name.startsWith("lose ") && mayBeIn(inFlightMessage, name);
        default -> true;
      };
    }

    private static boolean mayBeIn(InFlightMessage inFlightMessage, String name) {
      return name.contains(oneLine(inFlightMessage.to()));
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
