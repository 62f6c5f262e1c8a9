package dev.piecewise.store.server.generation.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Interface;
import java.util.List;

/** Generations and leases keep histories apart, wherever a recovery or a process is held up. */
public final class GenerationChecks implements Suite {
  private static final Interface<Object> CLUSTER = Interface.of("generations", Object.class);

  @Override
  public List<Check> checks() {
    return List.of(
        check("generation.witnessed", true),
        check("generation.unwitnessed", false),
        lease("lease.recovery", AnyRenewals.Rival.RECOVERY),
        lease("lease.unseen-clone", AnyRenewals.Rival.UNSEEN_CLONE),
        lease("lease.seen-clone", AnyRenewals.Rival.SEEN_CLONE),
        lease("lease.earlier-clone", AnyRenewals.Rival.EARLIER_CLONE));
  }

  private static Check lease(String name, AnyRenewals.Rival rival) {
    return Check.named(name)
        .of(
            Piece.model("any renewals")
                .bind(_ -> new AnyRenewals(rival), CLUSTER)
                .start(CLUSTER.at(0)))
        .reachesMark("the rival counts");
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
