package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two tills share a node, and their model answers with the number of crashes it was told of. */
class CrashRuleTest {
  private static final Interface<String> TILL = Interface.of("till", String.class);
  private static final Interface<Integer> SHOPPER = Interface.of("shopper", Integer.class);
  private static final Boundary BOUNDARY = new Boundary(TILL, List.of(TILL, SHOPPER));
  private static final Ref<String> MAIN = TILL.at(0, "main");
  private static final Ref<String> SPARE = TILL.at(0, "spare");

  static final class Tills implements SharedModel<String> {
    private int crashes;

    @Override
    public void receive(String question, Context context) {
      context.send(SHOPPER.at(1), crashes);
    }

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {
      crashes++;
    }
  }

  record Idle() implements Guide<Tills> {
    @Override
    public void explain(RecordedStep sent, ModelControl<Tills> tills) {}
  }

  private TraceValidator validator;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopIsNoCrash(boolean searching) {
    begin(searching, BOUNDARY);
    follow(SPARE, Kind.STOPPED);
    answers(0);
    follow(MAIN, Kind.STOPPED);
    follow(MAIN, Kind.STARTED);
    assertThatThrownBy(() -> answers(1)).isInstanceOf(ConformanceViolation.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopDoesNotCutAStepShort(boolean searching) {
    begin(searching, BOUNDARY);
    asks();
    assertThatThrownBy(() -> follow(MAIN, Kind.STOPPED)).isInstanceOf(ConformanceViolation.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeCrashesOnceInEachLife(boolean searching) {
    begin(searching, BOUNDARY);
    asks();
    for (int life = 0; life < 2; life++) {
      follow(SPARE, Kind.CRASHED);
      follow(MAIN, Kind.CRASHED);
      follow(SPARE, Kind.STARTED);
      follow(MAIN, Kind.STARTED);
    }
    answers(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoundaryMayCountAStopAsACrash(boolean searching) {
    begin(searching, BOUNDARY.withStopsAsCrashes());
    asks();
    follow(MAIN, Kind.STOPPED);
    follow(MAIN, Kind.STARTED);
    answers(1);
  }

  private void begin(boolean searching, Boundary boundary) {
    validator =
        searching
            ? new SearchingValidator("tills", boundary, new Tills())
            : new GuidedValidator<>("tills", boundary, new Tills(), new Idle());
  }

  private void follow(Ref<String> till, Kind kind) {
    validator.follow(new RecordedStep(0, till, kind, null, null, 0));
  }

  private void asks() {
    validator.follow(new RecordedStep(0, MAIN, Kind.TOOK, MAIN, "how many?", 8));
  }

  private void answers(int crashes) {
    long before = validator.explained();
    asks();
    validator.follow(new RecordedStep(0, MAIN, Kind.SENT, SHOPPER.at(1), crashes, 8));
    assertThat(validator.explained()).isEqualTo(before + 2);
  }
}
