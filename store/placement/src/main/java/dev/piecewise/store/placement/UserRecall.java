package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.UserList;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a leader back the users that a recovery has cut off its log, and that its node's {@link
 * UserReplica} has kept. Until it has them, it neither lists nor changes users: a change would give
 * the old list the later epoch.
 */
final class UserRecall {
  private static final int MOST_DEFERRED = 64;

  private final TopologyStore topologyStore;
  private final List<DirectoryProtocol.ToDirectory> deferred = new ArrayList<>();

  /** The latest users that the replica has shown this leader. Null until it has shown any. */
  private UserList offered;

  UserRecall(TopologyStore topologyStore) {
    this.topologyStore = topologyStore;
  }

  /**
   * Whether a request about users may be served now. The first ones wait for the replica's answer.
   * Any other is dropped, and its client asks again.
   */
  boolean admits(DirectoryProtocol.ToDirectory request, Context context) {
    if (offered != null) {
      return !isBehind();
    }
    if (deferred.size() < MOST_DEFERRED) {
      deferred.add(request);
    }
    context.send(UserProtocol.replicaAt(context.self().node()), new UserProtocol.QueryLatest());
    return false;
  }

  /** Returns the requests that have waited for this. */
  List<DirectoryProtocol.ToDirectory> hear(UserList users, boolean mayLog, Context context) {
    if (offered == null || users.epoch() > offered.epoch()) {
      offered = users;
    }
    if (isBehind() && mayLog) {
      context.mark("users recalled");
      Topology draft = topologyStore.draft();
      topologyStore.putUsers(
          new UserList(
              Math.max(offered.epoch(), draft.epoch() + 1), offered.users(), offered.guards()));
      topologyStore.flush(context);
    }
    List<DirectoryProtocol.ToDirectory> due = List.copyOf(deferred);
    deferred.clear();
    return due;
  }

  private boolean isBehind() {
    return offered.epoch() > topologyStore.draft().users().orElse(UserList.NONE).epoch();
  }
}
