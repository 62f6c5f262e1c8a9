package dev.piecewise.store.contracts.ops;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ExpiryTest {
  private static final Bytes HOLD = Bytes.of("{a}hold");
  private static final Bytes BALANCE = Bytes.of("{a}");
  private static final Bytes LINES = Bytes.of("{a}lines");
  private static final Op.AddEntry LINE = new Op.AddEntry(LINES, BALANCE, HOLD, HOLD);
  private static final Expiry EXPIRY = new Expiry(50, Optional.of(BALANCE), Optional.of(LINE));

  private final Map<Bytes, VersionedValue> cells = new HashMap<>();

  @Test
  void whatIsLeftOfAHoldGoesBackWithALine() {
    run(set(HOLD, "200"), new Op.ReturnAt(HOLD, EXPIRY), new Op.Add(HOLD, -150, 0));
    assertThat(end()).containsExactly(new Op.Delete(HOLD), new Op.Add(BALANCE, 50), LINE);
    run(new Op.Add(HOLD, -50, 0));
    assertThat(end()).containsExactly(new Op.Delete(HOLD));
  }

  @Test
  void moneyThatCannotGoBackStays() {
    for (Op spoiler :
        List.of(
            set(BALANCE, "text"),
            set(BALANCE, "" + Long.MAX_VALUE),
            set(LINES, "text"),
            new Op.ReturnAt(BALANCE, new Expiry(99, Optional.of(LINES), Optional.empty())),
            new Op.Add(HOLD, -9))) {
      cells.clear();
      run(set(BALANCE, "0"), set(HOLD, "5"), new Op.ReturnAt(HOLD, EXPIRY), spoiler);
      assertThat(end()).as("%s", spoiler).containsExactly(new Op.Persist(HOLD));
    }
  }

  @Test
  void onlyANewValueEndsAnExpiryAndANewTimeKeepsItsTarget() {
    run(set(HOLD, "505"), new Op.ReturnAt(HOLD, EXPIRY), new Op.Add(HOLD, -5));
    run(new Op.Expire(HOLD, Expiry.AT_ONCE, Op.Expire.When.ALWAYS));
    run(new Op.ExpireAt(HOLD, 70));
    assertThat(cell(HOLD).expiry()).contains(EXPIRY.movedTo(70));
    assertThat(cell(HOLD).value()).contains(Bytes.of("500"));
    run(set(HOLD, "5"));
    assertThat(cell(HOLD).expiry()).isEmpty();
    assertThat(OpEvaluator.run(List.of(new Op.ExpireAt(BALANCE, 1)), this::cell))
        .isEqualTo(new OpEvaluator.FailedAt(0, OpFailure.CONDITION));
  }

  @Test
  void nothingRaisesWhatAHoldGivesBack() {
    Bytes one = Bytes.of("1");
    run(set(HOLD, "5"), new Op.ReturnAt(HOLD, EXPIRY));
    for (Op op :
        List.of(
            new Op.Add(HOLD, 1),
            new Op.Increment(HOLD, 1),
            new Op.IncrementFloat(HOLD, one),
            new Op.Append(HOLD, one),
            new Op.SetRange(HOLD, 0, one),
            new Op.SetWith(HOLD, one, Op.SetWith.When.ALWAYS, Bytes.EMPTY, Op.SetWith.SAME_EXPIRY),
            new Op.IfNoHold(HOLD))) {
      assertThat(OpEvaluator.run(List.of(op), this::cell))
          .isEqualTo(new OpEvaluator.FailedAt(0, OpFailure.IS_A_HOLD));
      assertThat(OpEvaluator.run(List.of(new Op.Exists(HOLD), op), this::cell))
          .isEqualTo(new OpEvaluator.FailedAt(1, OpFailure.IS_A_HOLD));
    }
  }

  @Test
  void aHoldIsRaisedByMakingItAnew() {
    run(set(HOLD, "5"), new Op.ReturnAt(HOLD, EXPIRY));
    run(new Op.Persist(HOLD), new Op.Add(HOLD, 2), new Op.ReturnAt(HOLD, EXPIRY));
    assertThat(end()).contains(new Op.Add(BALANCE, 7));
  }

  /** B890 and B891. */
  @Test
  void nothingInTheSameTransactionFollowsAVoidOnItsHold() {
    run(set(HOLD, "5"), new Op.ReturnAt(HOLD, EXPIRY));
    for (Op voiding :
        List.of(
            new Op.ReturnAt(HOLD, EXPIRY.movedTo(Expiry.AT_ONCE)),
            new Op.ExpireAt(HOLD, Expiry.AT_ONCE),
            new Op.Expire(HOLD, Expiry.AT_ONCE, Op.Expire.When.ALWAYS))) {
      for (Op later :
          List.of(
              set(HOLD, "7"),
              new Op.Delete(HOLD),
              new Op.Get(HOLD),
              new Op.Persist(HOLD),
              new Op.Add(HOLD, -1, 0))) {
        assertThat(OpEvaluator.run(List.of(voiding, new Op.Get(BALANCE), later), this::cell))
            .isEqualTo(new OpEvaluator.FailedAt(2, OpFailure.IS_A_HOLD));
      }
    }
  }

  /** B2099. No clock is at hand to tell whether the new time has passed. */
  @Test
  void aHoldIsNotReplacedByTheTransactionThatGivesItATime() {
    run(set(HOLD, "5"), new Op.ReturnAt(HOLD, EXPIRY));
    for (Op timing :
        List.of(
            new Op.ReturnAt(HOLD, EXPIRY.movedTo(1)),
            new Op.ExpireAt(HOLD, 1),
            new Op.Expire(HOLD, 1, Op.Expire.When.ALWAYS))) {
      for (Op later : List.of(set(HOLD, "7"), new Op.Delete(HOLD), new Op.Erase(HOLD))) {
        assertThat(OpEvaluator.run(List.of(timing, new Op.Add(HOLD, -1, 0), later), this::cell))
            .isEqualTo(new OpEvaluator.FailedAt(2, OpFailure.IS_A_HOLD));
        assertThat(OpEvaluator.run(List.of(timing, new Op.Persist(HOLD), later), this::cell))
            .isNotInstanceOf(OpEvaluator.FailedAt.class);
      }
    }
  }

  /** B892. */
  @Test
  void aHoldWaitsForATargetThatEndsNoLaterButNotForOneThatWaitsForIt() {
    run(
        set(HOLD, "5"),
        new Op.ReturnAt(HOLD, EXPIRY),
        set(BALANCE, "0"),
        new Op.ExpireAt(BALANCE, 51));
    assertThat(Expiry.awaitedBy(HOLD, this::cell)).isEmpty();
    run(new Op.ExpireAt(BALANCE, 50));
    assertThat(Expiry.awaitedBy(HOLD, this::cell)).contains(BALANCE);
    run(new Op.ReturnAt(BALANCE, new Expiry(50, Optional.of(HOLD), Optional.empty())));
    assertThat(Expiry.awaitedBy(HOLD, this::cell)).isEmpty();
  }

  private List<Op> end() {
    return Expiry.endOf(HOLD, this::cell);
  }

  private void run(Op... ops) {
    cells.putAll(((OpEvaluator.AllHeld) OpEvaluator.run(List.of(ops), this::cell)).writes());
  }

  private VersionedValue cell(Bytes key) {
    return cells.getOrDefault(key, VersionedValue.ABSENT);
  }

  private static Op set(Bytes key, String value) {
    return new Op.Set(key, Bytes.of(value));
  }
}
