package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.search.TraceUpdater;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trace of an overdraft, and later versions of the code that it was recorded on. */
class TraceUpdateTest {
  private interface Amount {
    int cents();
  }

  private interface Before {
    record Debit(int cents) implements Amount {}
  }

  private interface After {
    record Debit(int cents, String currency) implements Amount {}

    record Signed(Before.Debit debit) implements Amount {
      @Override
      public int cents() {
        return debit.cents();
      }
    }

    record Book(int cents) {}
  }

  private static final class Account extends Idle {
    private final int balance;
    private final boolean booksLater;

    Account(int balance, boolean booksLater) {
      this.balance = balance;
      this.booksLater = booksLater;
    }

    @Override
    public void receive(Object message, Context context) {
      if (message instanceof Amount amount && booksLater) {
        context.send(BOB.at(1), new After.Book(amount.cents()));
      } else {
        int cents =
            message instanceof Amount amount ? amount.cents() : ((After.Book) message).cents();
        Require.that(cents <= balance, "no overdraft");
      }
    }
  }

  @TempDir private Path folder;
  private Path trace;

  @BeforeEach
  void recordTheOverdraft() {
    trace =
        check(10, false, new Before.Debit(1), new Before.Debit(50))
            .run(OPTIONS.traces(folder))
            .trace()
            .orElseThrow();
  }

  private static Check check(int balance, boolean booksLater, Object... debits) {
    return between(() -> new Greeter(debits), () -> new Account(balance, booksLater));
  }

  private Optional<Path> updatedFor(Check check) {
    return TraceUpdater.update(check, TraceFile.read(trace), OPTIONS.traces(folder));
  }

  private void assertUpdateRecurs(Check check) {
    assertThat(check.replayStored(trace).violation()).isEmpty();
    assertThat(check.replay(updatedFor(check).orElseThrow()).outcome())
        .isEqualTo(Replay.Outcome.RECURRED);
  }

  @Test
  void aStoredTraceSurvivesANewFieldButAnExactReplayDoesNot() {
    Check check = check(10, false, new After.Debit(1, "EUR"), new After.Debit(50, "EUR"));
    assertThat(check.replayStored(trace).outcome()).isEqualTo(Replay.Outcome.RECURRED);
    assertThat(check.replay(trace).outcome()).isEqualTo(Replay.Outcome.DIVERGED);
    assertThat(check.replay(trace).violation()).isEmpty();
  }

  @Test
  void aChangedValueTakesAnUpdate() {
    assertUpdateRecurs(check(10, false, new After.Debit(60, "EUR")));
  }

  @Test
  void anUpdateFindsTheMessageInsideANewWrapper() {
    assertUpdateRecurs(
        check(
            10,
            false,
            new After.Signed(new Before.Debit(1)),
            new After.Signed(new Before.Debit(50))));
  }

  @Test
  void anUpdateTakesStepsOfANewKind() {
    assertUpdateRecurs(check(10, true, new Before.Debit(1), new Before.Debit(50)));
  }

  @Test
  void thereIsNoUpdateOnceTheViolationHasGone() {
    assertThat(updatedFor(check(100, true, new After.Debit(50, "EUR")))).isEmpty();
  }
}
