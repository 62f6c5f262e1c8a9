package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both validators step a model as a check does. */
class ModelStepsTest {
  private static final Interface<String> TILL = Interface.of("till", String.class);
  private static final Interface<Integer> SHOPPER = Interface.of("shopper", Integer.class);
  private static final Boundary BOUNDARY = new Boundary(TILL, List.of(TILL, SHOPPER));

  /** Answers with the number of different words so far. It erases their ids, and catches all. */
  static final class Till implements SharedModel<String> {
    private final Set<String> seen = new TreeSet<>();

    @Override
    public void receive(String word, Context context) {
      seen.add(word);
      try {
        Require.ofSender(!word.equals("theft"), "all pay");
        if (word.equals("later")) {
          context.soon(word);
        }
      } catch (RuntimeException _) {
        // It takes them for malformed.
      }
      context.send(SHOPPER.at(1), seen.size());
    }

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {}

    @Override
    public Optional<Object> abstractionOf(Object message) {
      return Optional.of(message instanceof String word ? word.split(" ", -1)[0] : message)
          .filter(it -> !it.equals("hint"));
    }
  }

  record RepeatsHints() implements Guide<Till> {
    @Override
    public void explain(RecordedStep sent, ModelControl<Till> till) {}

    @Override
    public void notice(RecordedStep entry, ModelControl<Till> till) {
      if ("hint".equals(entry.message())) {
        till.redeliver(entry);
      }
    }
  }

  private TraceValidator validator;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGetsItsInputsAsTheyWereSent(boolean searching) {
    begin(searching);
    exchange("pay 1", 1);
    exchange("pay 2", 2);
    assertThatThrownBy(() -> exchange("pay 3", 2)).isInstanceOf(ConformanceViolation.class);
  }

  @Test
  void aGuideCannotGiveItOneThatItErases() {
    begin(false);
    takes("hint");
    exchange("pay", 1);
    assertThat(validator.explained()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPromiseThatItCatchesIsBrokenAllTheSame(boolean searching) {
    begin(searching);
    assertThatThrownBy(() -> takes("theft"))
        .isInstanceOf(ConformanceViolation.class)
        .hasMessage("The sender broke a promise: all pay.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCannotCatchARefusal(boolean searching) {
    begin(searching);
    assertThatThrownBy(() -> takes("later")).isInstanceOf(ValidationInconclusive.class);
  }

  private void begin(boolean searching) {
    validator =
        searching
            ? new SearchingValidator("till", BOUNDARY, new Till())
            : new GuidedValidator<>("till", BOUNDARY, new Till(), new RepeatsHints());
  }

  private void takes(String word) {
    validator.follow(new RecordedStep(0, TILL.at(0), Kind.TOOK, TILL.at(0), word, 8));
  }

  private void exchange(String word, int answer) {
    takes(word);
    validator.follow(new RecordedStep(0, TILL.at(0), Kind.SENT, SHOPPER.at(1), answer, 8));
  }
}
