package dev.piecewise.store.identity.generation.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Interface;
import java.util.List;

/** Generations keep histories apart, wherever a recovery is held up. */
public final class GenerationChecks implements Suite {
  private static final Interface<Object> CLUSTER = Interface.of("generations", Object.class);

  @Override
  public List<Check> checks() {
    return List.of(recoveries());
  }

  private static Check recoveries() {
    return Check.named("generation.witnessed")
        .of(
            Piece.model("any recoveries")
                .bind(_ -> new AnyRecoveries(2, 1), CLUSTER)
                .start(CLUSTER.at(0)))
        .reachesMark("generation begun", "stores abandoned")
        .reaches(
            "all nodes serve the generation of a second recovery",
            view -> view.only(AnyRecoveries.class).isWholeAgain());
  }
}
