package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Counterpart;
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
            DeepChecks.all(),
            ExhaustiveChecks.all(),
            DamageChecks.all(),
            RetirementChecks.all(),
            DuplicateIdChecks.all(),
            ForcedRestartChecks.all())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<Counterpart> counterparts() {
    return List.of(RealLog.COUNTERPART);
  }
}
