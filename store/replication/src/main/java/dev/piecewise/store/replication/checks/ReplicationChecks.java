package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Suite;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replication is safe, refines the log model and makes progress, with any client, on a lossy
 * network, through every kind of crash.
 */
public final class ReplicationChecks implements Suite {
  @Override
  public List<Check> checks() {
    return Stream.of(
            RaftRandomChecks.all(),
            RaftExhaustiveChecks.all(),
            OutageChecks.all(),
            List.of(ThrottledWritesCheck.check()),
            DamageChecks.all(),
            DemotionChecks.all(),
            ProvedStartChecks.all(),
            RetirementChecks.all(),
            TransferChecks.all(),
            DuplicateIdChecks.all(),
            ForcedRestartChecks.all())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<ModelImplementation> counterparts() {
    return List.of(RealLogObserver.COUNTERPART);
  }
}
