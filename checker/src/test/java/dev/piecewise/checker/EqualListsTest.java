package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code List.of} throws when it is asked for null, and an equal list from a stream does not. */
class EqualListsTest {
  record Members(List<Integer> all) {
    static Members either(Context context) {
      return new Members(context.chooseBoolean() ? List.of(1) : Stream.of(1).toList());
    }
  }

  static final class Keeper extends Idle {
    Members members;
    boolean hasGap;

    @Override
    public void start(Context context) {
      members = Members.either(context);
    }

    @Override
    public void receive(Object message, Context context) {
      hasGap = (message instanceof Members sent ? sent : members).all().contains(null);
    }
  }

  static final class Teller extends Idle {
    @Override
    public void start(Context context) {
      context.send(BOB.at(1), Members.either(context));
    }
  }

  static final class Asker implements Machine<Object>, Monitor {
    boolean hasGap;

    @Override
    public void receive(Object message, Context context) {
      hasGap = ((Members) message).all().contains(null);
    }

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Sent sent) {
        receive(sent.message(), null);
      }
    }
  }

  @Test
  void theyAreTwoStates() {
    assertThrowsOnNull(between(() -> new Greeter("ask"), Keeper::new));
  }

  @Test
  void theyAreTwoMessages() {
    assertThrowsOnNull(between(Teller::new, Asker::new));
  }

  @Test
  void theyAreTwoEvents() {
    Check check = between(Teller::new, Idle::new);
    assertThrowsOnNull(check.of(check.subject().watchedBy("asker", Asker::new)));
  }

  static final class AsksOnce extends Idle {
    boolean asked;
    boolean hasGap;

    @Override
    public void receive(Object message, Context context) {
      hasGap = !asked && ((List<?>) message).contains(null);
      asked = true;
    }
  }

  @Test
  void aTraceTellsThemApartWhenBothAreInFlight() {
    assertThrowsOnNull(bothInFlight());
  }

  @Test
  void aStickyNetworkKeepsBoth() {
    assertThrowsOnNull(bothInFlight().faults(Faults.sticky()));
  }

  private static Check bothInFlight() {
    return between(() -> new Greeter(Stream.of(1).toList(), List.of(1)), AsksOnce::new);
  }

  private static void assertThrowsOnNull(Check check) {
    assertThat(violationOf(check).headline()).contains("NullPointerException");
  }
}
