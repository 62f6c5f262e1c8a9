package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A search works on copies of a monitor, so whoever kept the original would see no event. */
class CapturedMonitorTest {
  static final class Sales implements Monitor {
    int count;

    @Override
    public void observe(Event event) {
      count += event instanceof Event.Delivered ? 1 : 0;
    }
  }

  private static Check watchedBy(Supplier<Monitor> factory) {
    Piece till = bob(Idle::new).watchedBy("sales", factory);
    return Check.named("till").of(alice(() -> new Greeter(1, 2)).and(till));
  }

  @Test
  void aFactoryThatReturnsOneObjectIsRefused() {
    var sales = new Sales();
    Check check = watchedBy(() -> sales).invariant("one sale", _ -> sales.count <= 1);

    assertThat(violationOf(check).promise()).contains("\"sales\" shares a mutable Sales");
  }

  @Test
  void soIsAMonitorThatFillsACapturedList() {
    List<String> seen = new ArrayList<>();
    Check check = watchedBy(() -> _ -> seen.add("event")).invariant("quiet", _ -> seen.isEmpty());

    assertThat(violationOf(check).promise()).contains("shares a mutable ArrayList");
  }
}
