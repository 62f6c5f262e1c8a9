package dev.piecewise.store.frontend.acl;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.placement.UserProtocol;
import java.util.Optional;

/** The directory, as one node reaches it. Each call blocks for a moment, and may get no answer. */
public interface UserDirectory {
  /** See {@link UserProtocol.Read}. The users that it returns hold on this node from then on. */
  Optional<UserProtocol.ReadReply> read(Optional<Long> change);

  /** However often an id is submitted, and through whichever nodes, it has one outcome. */
  Optional<ChangeOutcome> submit(long id, TopologyChange.Fenced change);
}
