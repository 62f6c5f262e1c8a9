package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import java.util.Optional;

/** What a command means, as questions to the shards. It knows nothing of delays or conflicts. */
interface Errand {
  static Errand of(Command command, Settings settings) {
    return switch (command) {
      case Command.Run run -> new Plain(run.ops());
      case Command.RunOnce once -> new Once(once, settings.retention());
      case Command.Status status -> new Once.Status(status.id());
      case Command.Scan scan -> new Sweeps.Scan(scan, settings.pageKeys());
      case Command.CountKeys _ -> new Sweeps.Count();
      case Command.Flush _ -> new Sweeps.Flush(settings.pageKeys());
    };
  }

  /** The next question. It is asked again if its round comes to nothing. */
  Question ask(Context context);

  /** Takes the reply to the last question, and gives the answer unless there is more to ask. */
  Optional<Answer> learn(Shard.Reply reply);

  /** Whether there is a limit to how long it may wait. */
  default boolean mayGoStale() {
    return false;
  }

  /** Whether it has waited for too long to begin another round. */
  default boolean isStale(Context context) {
    return false;
  }

  /** Advice: a copy of this request may be under way elsewhere. */
  default void expectTwin() {}

  /** Whether the last question only looked for a twin, so that its answer is no progress. */
  default boolean isWary() {
    return false;
  }

  /** Whether a finished round changed something, so that {@code TryAgain} would be a lie. */
  default boolean hasWritten() {
    return false;
  }
}
