package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Suite;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import java.util.List;
import java.util.stream.Stream;

/** The participant is safe, does only what the shard model allows, and leaves no key locked. */
public final class ParticipantChecks implements Suite {
  @Override
  public List<Check> checks() {
    return Stream.of(
            ShardExhaustiveChecks.all(),
            ShardRandomChecks.all(),
            SplitChecks.all(),
            StreamChecks.all(),
            HoldChecks.all(),
            HousekeepingChecks.all(),
            RecoveryChecks.all())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<ModelImplementation> counterparts() {
    return List.of(
        ModelImplementation.of(ShardPieces.Recipe.class, ParticipantPieces::standingFor));
  }
}
