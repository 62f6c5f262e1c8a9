package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.Optional;

/** What a command means, as questions to the shards. It knows nothing of delays or conflicts. */
interface CommandHandler {
  static CommandHandler of(
      Command command, CoordinatorSettings coordinatorSettings, ShortKeys shortKeys) {
    return switch (command) {
      case Command.Run run when SnapshotRead.suits(run.ops()) ->
          new SnapshotRead(run.ops(), coordinatorSettings.readPasses());
      case Command.Run run -> new PlainTransaction(run.ops());
      case Command.Batch batch -> new PlainTransaction(batch.ops());
      case Command.RunOnce once ->
          FundedTransaction.around(
              new IdempotentTransaction(once, coordinatorSettings.retention()),
              once.ops(),
              shortKeys,
              coordinatorSettings.eagerRetries());
      case Command.Status status -> new IdempotentTransaction.Status(status.id());
      case Command.Scan scan when scan.prefix().isPresent() ->
          new KeyspaceHandlers.RangeScan(scan, coordinatorSettings.pageKeys());
      case Command.Scan scan -> new KeyspaceHandlers.Scan(scan, coordinatorSettings.pageKeys());
      case Command.CountKeys _ -> new KeyspaceHandlers.Count();
    };
  }

  /** The next question. It is asked again if its round comes to nothing. */
  RoundRequest ask(Context context);

  /** Takes the reply to the last question, and gives the answer unless there is more to ask. */
  Optional<CommandResult> learn(Shard.Reply reply);

  /** Whether a refusal at this slot only leads to its next question, and counts as no failure. */
  default boolean takesRefusal(int slot, Vote.Refused refusal) {
    return false;
  }

  /** Advice: a copy of this request may be under way elsewhere. */
  default void expectTwin() {}

  /** Whether the last question only looked for a twin, so that its answer is no progress. */
  default boolean isWary() {
    return false;
  }
}
