package dev.piecewise.checker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangesSincePassTest {
  private static final Interface<String> CLERK = Interface.of("clerk", String.class);

  record Clerk() implements Machine<String> {
    @Override
    public void receive(String word, Context context) {}
  }

  /** The model uses the clerk's class too. */
  private static ChangesSincePass afterAnEditOfTheClerk(Piece desk) {
    Piece model = Piece.model("model").bind(_ -> new Clerk(), CLERK).start(CLERK.at(0));
    String edited = Clerk.class.getNestHost().getName();
    return ChangesSincePass.between(
            Map.of(edited, "old"),
            new CodeFingerprints.Hash("", "", Map.of(edited, "new")),
            Check.named("desk").of(desk).refines(model),
            CodeFingerprints.ofThisProcess())
        .orElseThrow();
  }

  @Test
  void aMachineThatIsOnlyEverCreatedCountsAsRealCode() {
    ChangesSincePass changes =
        afterAnEditOfTheClerk(Piece.real("desk").bind(_ -> new Clerk(), CLERK));

    assertThat(changes.onlyInModel()).isFalse();
    assertThat(changes.changedPieces()).containsExactly("desk");
  }

  @Test
  void itsFactoryNeedNotTakeAnyName() {
    Piece desk =
        Piece.real("desk")
            .<String>bind(
                self -> {
                  throw new IllegalArgumentException(self + " is no shard's address");
                },
                CLERK);

    assertThat(afterAnEditOfTheClerk(desk).changedPieces()).isEmpty();
  }
}
