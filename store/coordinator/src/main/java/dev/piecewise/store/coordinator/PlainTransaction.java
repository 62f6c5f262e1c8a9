package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.List;
import java.util.Optional;

/** A transaction without an id. */
record PlainTransaction(List<Op> ops) implements CommandHandler {
  @Override
  public RoundRequest ask(Context context) {
    return new RoundRequest.Commit(Optional.empty(), ops);
  }

  @Override
  public Optional<CommandResult> learn(Shard.Reply reply) {
    return Optional.of(
        switch (((Shard.Voted) reply).vote()) {
          case Vote.Yes yes -> new CommandResult.Committed(yes.results());
          case Vote.Declined declined ->
              new CommandResult.Declined(declined.index(), declined.why());
          case Vote.No _ -> throw new UnexpectedInput("only a claim is known or expired");
        });
  }
}
