package dev.piecewise.store.frontend.command;

import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.List;

/** The subcommands of ACL that show or change users. */
public sealed interface AclRequest extends SessionRequest {
  @Override
  default List<String> words() {
    return List.of();
  }

  /** SETUSER or DELUSER. It holds no password. */
  record Change(TopologyChange.OfUsers change) implements AclRequest {}

  enum Show implements AclRequest {
    LIST,
    USERS
  }
}
