package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.SharedModel;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SearchingValidatorTest {
  record Receipt(int order, long name) {}

  private static final Interface<Integer> DESK = Interface.of("desk", Integer.class);
  private static final Interface<Receipt> GUEST = Interface.of("guest", Receipt.class);

  static class Model implements SharedModel<Integer> {
    @Override
    public void receive(Integer order, Context context) {
      context.send(GUEST.at(1), new Receipt(order, 1));
    }

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {}

    @Override
    public Optional<Object> abstractionOf(Object message) {
      return Optional.of(
          message instanceof Receipt receipt ? new Receipt(receipt.order, 0) : message);
    }
  }

  private static long explained(Receipt receipt) {
    return explained(new Model(), receipt);
  }

  private static long explained(Model model, Receipt receipt) {
    var validator = new SearchingValidator("desk", new Boundary(DESK, List.of(DESK, GUEST)), model);
    validator.follow(new RecordedStep(1, DESK.at(0), RecordedStep.Kind.TOOK, DESK.at(0), 7, 8));
    validator.follow(
        new RecordedStep(2, DESK.at(0), RecordedStep.Kind.SENT, GUEST.at(1), receipt, 16));
    return validator.explained();
  }

  @Test
  void itComparesAllButWhatTheModelErases() {
    assertThat(explained(new Receipt(7, 4711))).isEqualTo(2);
    assertThatThrownBy(() -> explained(new Receipt(8, 4711)))
        .isInstanceOf(ConformanceViolation.class);
  }

  static final class ErasingOrders extends Model {
    @Override
    public Optional<Object> abstractionOf(Object message) {
      return message instanceof Integer ? Optional.of(0) : super.abstractionOf(message);
    }
  }

  @Test
  void theModelGetsItsInputsAsTheyWereSent() {
    assertThat(explained(new ErasingOrders(), new Receipt(7, 4711))).isEqualTo(2);
    assertThatThrownBy(() -> explained(new ErasingOrders(), new Receipt(0, 4711)))
        .isInstanceOf(ConformanceViolation.class);
  }

  /** Nothing uses these before a model's step does. */
  static final class Tariff {
    static final Tariff USUAL = new Tariff();
    static final Tariff SPECIAL = new Tariff();
  }

  static final class Choosing extends Model {
    Tariff tariff;

    @Override
    public void offer(Actions actions) {
      if (tariff == null) {
        actions.may("picks", step -> tariff = step.choose(List.of(Tariff.USUAL, Tariff.SPECIAL)));
      }
    }

    @Override
    public void receive(Integer order, Context context) {
      super.receive(Tariff.SPECIAL.equals(tariff) ? order + 1 : order, context);
    }
  }

  @Test
  void statesWithConstantsThatLookAlikeAreNotMerged() {
    assertThat(explained(new Choosing(), new Receipt(8, 4711))).isEqualTo(2);
    assertThatThrownBy(() -> explained(new Choosing(), new Receipt(9, 4711)))
        .isInstanceOf(ConformanceViolation.class);
  }

  static final class Fees {
    static final Fees USUAL = new Fees();
    final int[] cents = {1};
  }

  static final class Charging extends Model {
    final Fees fees = Fees.USUAL;

    @Override
    public void receive(Integer order, Context context) {
      super.receive(fees.equals(Fees.USUAL) ? order : order + 1, context);
    }
  }

  @Test
  void aConstantThatItsCopyWouldNotEqualIsRefused() {
    assertThatThrownBy(() -> explained(new Charging(), new Receipt(8, 4711)))
        .isInstanceOf(ValidationInconclusive.class)
        .hasMessageContaining("Charging.fees holds a static Fees");
  }
}
