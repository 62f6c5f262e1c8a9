package dev.piecewise.store.contracts.store.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.model.AnyOps;
import dev.piecewise.store.contracts.store.Command;
import java.util.List;

/**
 * Makes up a client's commands, so that each run has a workload of its own.
 *
 * @param commands how many each client makes up
 * @param keys they also serve as ids
 */
public record RandomCommandSource(int commands, List<Bytes> keys) {
  public static final RandomCommandSource NONE = new RandomCommandSource(0, List.of());

  Command draw(List<Command> earlier, Context context) {
    return switch (context.choose(10)) {
      case 0, 1 ->
          new Command.RunOnce(
              context.choose(keys), Command.RunOnce.NO_DEADLINE, AnyOps.mixed(keys, context));
      case 2 -> earlier.isEmpty() ? new Command.Status(keys.getFirst()) : context.choose(earlier);
      case 3 -> new Command.Status(context.choose(keys));
      case 4, 5 -> new Command.Run(AnyOps.reads(keys, context));
      default -> new Command.Run(AnyOps.mixed(keys, context));
    };
  }
}
