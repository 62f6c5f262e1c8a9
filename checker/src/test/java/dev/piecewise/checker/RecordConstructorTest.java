package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A record's constructor runs where the code calls it, and not when a machine is copied. */
class RecordConstructorTest {
  record Write(int id, List<Object> acks) {
    Write {
      acks = new ArrayList<>(acks);
    }
  }

  static final class Counter extends Idle {
    final Write indexed = new Write(1, List.of());
    final Write queued = indexed;

    @Override
    public void receive(Object replica, Context context) {
      indexed.acks().add(replica);
      Require.that(queued.acks().size() < 2, "no replica counts twice");
    }
  }

  @Test
  void aDefensiveCopyDoesNotSplitARecordThatIsHeldTwice() {
    assertThat(violationOf(between(() -> new Greeter(7, 7), Counter::new)).promise())
        .isEqualTo("no replica counts twice");
  }

  record Book(List<Integer> prices) {
    Book {
      Collections.sort(prices);
    }
  }

  static final class Seller extends Idle {
    final Book book = new Book(new ArrayList<>(List.of(5)));

    @Override
    public void receive(Object price, Context context) {
      Require.that(book.prices().getFirst() <= book.prices().getLast(), "the cheapest is first");
      book.prices().add((Integer) price);
    }
  }

  @Test
  void aSortDoesNotRepairALaterMistake() {
    assertThat(violationOf(between(() -> new Greeter(1, 2), Seller::new)).promise())
        .isEqualTo("the cheapest is first");
  }

  record Round(List<Object> awaited) {
    Round {
      Require.that(!awaited.isEmpty(), "somebody was asked");
    }
  }

  static final class Poller extends Idle {
    final Round round = new Round(new ArrayList<>(List.of(1)));

    @Override
    public void receive(Object voter, Context context) {
      round.awaited().remove(voter);
    }
  }

  @Test
  void aTestIsNotMadeAgain() {
    assertThat(between(() -> new Greeter(1, 1), Poller::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }
}
