package dev.piecewise.checker.traps;

import static dev.piecewise.checker.traps.Toy.A;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.plan.AssumeGuaranteeRules;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** No search reads these constants, so a plan has to tell them apart by itself. */
class PlanConstantsTest extends Trap {
  static final class Mode {
    static final Mode SAFE = new Mode();
    static final Mode FAST = new Mode();
  }

  private static final Mode SLOW = new Mode();

  record Till(Object mode) implements Machine<String> {
    @Override
    public void receive(String word, Context context) {}
  }

  private static Piece till(Object mode) {
    return Piece.real("till").bind(_ -> new Till(mode), A).start(A.at(0));
  }

  private void verify(Object about, Object checked) {
    Plan.named("plan").about(till(about)).by(check(till(checked))).verify();
  }

  @Test
  void piecesWithConstantsThatLookAlikeAreNotTheSame() {
    assertThatThrownBy(() -> verify(Mode.FAST, Mode.SAFE)).hasMessageContaining("till");
    assertThatThrownBy(() -> verify(new Mode(), SLOW)).hasMessageContaining("till");
    verify(Mode.FAST, Mode.FAST);
    verify(new Mode(), new Mode());
  }

  /** Its class is declared in another file. */
  private static final Flag RED = new Flag();

  private static final Flag GREEN = new Flag();

  private static final Map<String, List<Flag>> SPARES =
      Map.of("spares", List.of(new Flag(), new Flag()));
  private static final List<IntSupplier> PRICES = List.of(price(1), price(1));

  private static IntSupplier price(int cents) {
    return () -> cents;
  }

  @Test
  void wherePlainConstantsAreDeclaredMakesNoDifference() {
    List<Flag> spares = SPARES.get("spares");
    for (List<?> twins : List.of(List.of(RED, GREEN), spares, PRICES, List.of(RED, new Flag()))) {
      assertThatThrownBy(() -> verify(twins.getFirst(), twins.getLast()))
          .hasMessageContaining("till");
      assertThatThrownBy(() -> verify(twins.getLast(), twins.getFirst()))
          .hasMessageContaining("till");
      verify(twins.getFirst(), twins.getFirst());
    }
    verify(price(1), price(1));
  }

  @Test
  void norDoesWhatSearchesHaveSeen() {
    Piece checked = till(new Flag());
    assertHolds(check(checked));
    Plan.named("plan").about(till(new Flag())).by(check(checked)).verify();
  }

  private static final class Eager {
    static final Flag LEFT = new Flag();
    static final Flag RIGHT = new Flag();
    static final String REFUSAL =
        String.valueOf(
            catchThrowable(Plan.named("plan").about(till(LEFT)).by(check(till(RIGHT)))::verify));
  }

  @Test
  void norThatTheirClassIsStillBeingInitialized() {
    assertThat(Eager.REFUSAL).contains("till");
  }

  record Sees(Flag flag) implements Monitor {
    @Override
    public void observe(Event event) {}
  }

  private static Piece watched(Flag flag) {
    return till(0).watchedBy("flag", () -> new Sees(flag));
  }

  @Test
  void monitorsWithConstantsThatLookAlikeAreNotTheSame() {
    assertRefused(Plan.named("plan").about(watched(RED)).by(check(watched(GREEN))), "monitor");
    Plan.named("plan").about(watched(RED)).by(check(watched(RED))).verify();
  }

  static final class Price {
    @Override
    public boolean equals(Object other) {
      return other instanceof Price;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  private static final Price FREE = new Price();

  /** It is initialized late, since loading the agent gives a lambda another class. */
  private static final class Pieces {
    static final Piece TILL = till(new Flag());
  }

  @Test
  void whatEqualsAConstantIsNotTheSameAndAStaticPieceMakesNone() {
    assertThatThrownBy(() -> verify(FREE, new Price())).hasMessageContaining("till");
    assertThatThrownBy(() -> verify(new Price(), FREE)).hasMessageContaining("till");
    verify(FREE, FREE);
    verify(new Price(), new Price());
    new AssumeGuaranteeRules(Plan.named("plan").about(Pieces.TILL).by(check(Pieces.TILL)))
        .verifyFor(List.of(check(till(new Flag()))));
  }
}
