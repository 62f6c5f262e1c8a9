package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.connection.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Looks up the id of a TXN that the coordinator has refused. A library may have sent it a second
 * time unseen, and its caller would take the refusal of that copy to mean that nothing has
 * happened.
 */
final class RefusalLookUps {
  enum Need {
    /** The refusal is promised at once: the node is cut off, or the client is shed. */
    NONE,
    /** The refusal stands if the look-up fails. */
    IF_POSSIBLE,
    /** Clients have just lost replies here, through a pause or a restart. */
    ALWAYS
  }

  private final Supplier<Need> need;
  private final Map<Long, Need> openByTag = new HashMap<>();

  RefusalLookUps(Supplier<Need> need) {
    this.need = need;
  }

  /** What the connection is told in place of a reply. Empty if it has to wait for a look-up. */
  Optional<Store.Reply> filter(Store.Reply reply, Connection connection, Context context) {
    boolean isRefusal = reply.answer() instanceof CommandResult.TryAgain;
    Need needed = openByTag.isEmpty() ? null : openByTag.remove(reply.tag());
    if (needed != null) {
      boolean stands =
          reply.answer() instanceof CommandResult.Unknown
              || (isRefusal && needed == Need.IF_POSSIBLE);
      return Optional.of(
          new Store.Reply(
              reply.tag(), stands ? new CommandResult.TryAgain() : new CommandResult.InDoubt()));
    }
    needed = isRefusal ? need.get() : Need.NONE;
    if (needed != Need.NONE && connection.lookUpId(reply.tag(), context)) {
      openByTag.put(reply.tag(), needed);
      return Optional.empty();
    }
    return Optional.of(reply);
  }
}
