package dev.piecewise.store.server.generation.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Interface;
import java.util.List;

/** The rules for generations keep histories apart, wherever a recovery is interrupted. */
public final class GenerationChecks implements Suite {
  private static final Interface<Object> CLUSTER = Interface.of("generations", Object.class);

  @Override
  public List<Check> checks() {
    return List.of(check("generation.witnessed", true), check("generation.unwitnessed", false));
  }

  private static Check check(String name, boolean witnessed) {
    return Check.named(name)
        .of(
            Piece.model("any recoveries")
                .bind(_ -> new AnyRecoveries(witnessed, 2, 1), CLUSTER)
                .start(CLUSTER.at(0)))
        .reachesMark("generation begun", "stores abandoned")
        .reaches(
            "all nodes serve the generation of a second recovery",
            view -> view.only(AnyRecoveries.class).isWholeAgain());
  }
}
