package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Counterpart;
import dev.piecewise.checker.Suite;
import dev.piecewise.store.contracts.shard.model.Shards;
import java.util.List;
import java.util.stream.Stream;

/** The participant is safe, does only what the shard model allows, and leaves no key locked. */
public final class ParticipantChecks implements Suite {
  @Override
  public List<Check> checks() {
    return Stream.of(
            ExhaustiveChecks.all(),
            DeepChecks.all(),
            SplitChecks.all(),
            UpkeepChecks.all(),
            RecoveryChecks.all())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<Counterpart> counterparts() {
    return List.of(Counterpart.of(Shards.Recipe.class, Participants::standingFor));
  }
}
