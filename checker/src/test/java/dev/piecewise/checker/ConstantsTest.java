package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Constants of plain classes, which equal only themselves. */
class ConstantsTest {
  static final class Phase {
    final Set<String> names;

    Phase(String... names) {
      this.names = Set.of(names);
    }
  }

  private static final Phase OPEN = new Phase("open", "selling");

  static final class Till extends Idle {
    final Phase phase;

    Till(Phase phase) {
      this.phase = phase;
    }

    @Override
    public void receive(Object sale, Context context) {
      Require.that(!phase.equals(OPEN), "the till is closed");
    }
  }

  @Test
  void aConstantIsStillItselfInALaterStep() {
    assertThat(violationOf(between(() -> new Greeter(1), () -> new Till(OPEN))).promise())
        .isEqualTo("the till is closed");
  }

  private static final List<Phase> TWINS = List.of(new Phase(), new Phase());

  static final class Picker extends Idle {
    Phase phase;

    @Override
    public void start(Context context) {
      phase = context.choose(TWINS);
    }

    @Override
    public void receive(Object message, Context context) {
      Require.that(!phase.equals(TWINS.getLast()), "it is not the last");
    }
  }

  @Test
  void statesWithConstantsThatLookAlikeAreNotMerged() {
    assertThat(violationOf(between(() -> new Greeter(1), Picker::new)).promise())
        .isEqualTo("it is not the last");
  }

  /** It keeps one of two objects that no static field leads to. */
  static final class Keeper extends Idle {
    List<?> kept;

    Keeper(List<?> both) {
      kept = both;
    }

    @Override
    public void start(Context context) {
      kept = List.of(context.choose(kept));
    }
  }

  private static IntSupplier price(int cents) {
    return () -> cents;
  }

  @Test
  void norAreThoseWithObjectsFromTheFactory() {
    for (int forbidden = 0; forbidden < 2; forbidden++) {
      for (List<?> twins :
          List.of(List.of(new Phase(), new Phase()), List.of(price(1), price(1)))) {
        List<?> only = List.of(twins.get(forbidden));
        Check check =
            between(Idle::new, () -> new Keeper(twins))
                .invariant(
                    "it keeps the other", view -> !view.only(Keeper.class).kept.equals(only));
        assertThat(violationOf(check, OPTIONS).promise()).isEqualTo("it keeps the other");
      }
    }
  }

  static final class Renewer extends Idle {
    Phase phase;

    @Override
    public void start(Context context) {
      phase = new Phase("new");
      context.soon("again");
    }

    @Override
    public void remind(Object reminder, Context context) {
      start(context);
    }
  }

  @Test
  void statesWithOtherObjectsThatLookAlikeAre() {
    assertThat(between(Idle::new, Renewer::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Tariff {
    final int[] prices = {1, 2};
  }

  private static final Tariff CHEAP = new Tariff();

  static final class Biller extends Idle {
    Tariff tariff;

    @Override
    public void start(Context context) {
      tariff = CHEAP;
    }

    @Override
    public void receive(Object message, Context context) {
      Require.that(!tariff.equals(CHEAP), "it is dear");
    }
  }

  @Test
  void aConstantThatWouldHaveToBeCopiedIsRefused() {
    assertThat(violationOf(between(() -> new Greeter(1), Biller::new), OPTIONS).detail())
        .contains("Biller.tariff holds a static Tariff");
  }

  @SuppressWarnings("ArrayRecordComponent") // The mistake under test.
  record Fees(int[] cents) {}

  static final class Vain {
    int fee;

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return fee;
    }
  }

  static final class Digits {
    final int[] all = {1};

    @Override
    public boolean equals(Object other) {
      return other instanceof Digits that && Arrays.equals(all, that.all);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(all);
    }
  }

  private static IntSupplier firstOf(int[] cents) {
    return () -> cents[0];
  }

  private static final List<Object> UNLIKE_THEIR_COPIES =
      List.of(
          new Fees(new int[] {1}),
          firstOf(new int[] {1}),
          new Vain(),
          List.<int[]>of(new int[] {1}));
  private static final Digits ONE = new Digits();

  static final class Holder extends Idle {
    final IntFunction<Object> constants;
    final int which;
    Object held;

    Holder(IntFunction<Object> constants, int which) {
      this.constants = constants;
      this.which = which;
    }

    @Override
    public void start(Context context) {
      held = constants.apply(which);
    }

    @Override
    public void receive(Object message, Context context) {
      Require.that(!held.equals(constants.apply(which)), "it holds another");
    }
  }

  private static Check holding(IntFunction<Object> constants, int which) {
    return between(() -> new Greeter(1), () -> new Holder(constants, which));
  }

  @Test
  void soIsAnyOtherThatItsCopyWouldNotEqual() {
    for (int which = 0; which < UNLIKE_THEIR_COPIES.size(); which++) {
      assertThat(violationOf(holding(at -> UNLIKE_THEIR_COPIES.get(at), which), OPTIONS).detail())
          .contains("Holder.held holds a static");
    }
    assertThat(violationOf(holding(_ -> ONE, 0), OPTIONS).promise()).isEqualTo("it holds another");
  }

  private static final Tariff DEAR = new Tariff();

  @Test
  void aFactoryMayCaptureOneWhateverOtherChecksHaveRead() {
    assertThat(between(() -> new Greeter(DEAR.prices[0]), Idle::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
    Tariff tariff = DEAR;
    Check check = between(() -> new Greeter(tariff.prices[0]), Idle::new);
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(ObjectSnapshot.of(check.declaration())).isNotNull();
  }

  static final class Rate {
    static final Rate USUAL = new Rate(7);
    final int price;
    final IntUnaryOperator total;

    Rate(int each) {
      price = each;
      total = count -> count * price;
    }
  }

  static final class Adder extends Idle {
    IntUnaryOperator total;
    Rate rate;

    @Override
    public void start(Context context) {
      rate = Rate.USUAL;
      total = rate.total;
    }

    @Override
    public void receive(Object message, Context context) {
      Require.that(rate.equals(Rate.USUAL) && total.equals(rate.total), "it is the usual rate");
    }
  }

  @Test
  void aConstantThatPointsBackToItselfStaysItself() {
    assertThat(between(() -> new Greeter(1), Adder::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
    for (Object first : List.of(Rate.USUAL, Rate.USUAL.total)) {
      List<Object> parts = List.of(first, Rate.USUAL, Rate.USUAL.total);
      assertThat(ObjectSnapshot.of(parts).thaw()).isEqualTo(parts);
    }
  }

  static final class Meter {
    final IntSupplier next = () -> ++this.count[0];
    final int[] count = {0};
  }

  @Test
  void aCycleThatLeadsToSomethingMutableIsCopied() {
    var meter = new Meter();
    var copy = (Meter) ObjectSnapshot.of(meter).thaw();
    assertThat(copy.next.getAsInt()).isEqualTo(1);
    assertThat(copy.count).containsExactly(1);
    assertThat(meter.count).containsExactly(0);
  }
}
