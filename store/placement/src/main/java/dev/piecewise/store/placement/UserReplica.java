package dev.piecewise.store.placement;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.placement.UserProtocol.Digest;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/**
 * Sees to it that a change of users reaches every node that reaches this one, by anti-entropy. A
 * peer whose topology lacks the change is made to fetch it.
 *
 * <p>Users may also be ahead of every topology: while the witness is out of reach, or once a
 * recovery has cut them off the directory's log. Such users are stored here, passed on, and offered
 * to the directory, until the topology has them or later ones.
 */
public final class UserReplica implements Machine<Object> {
  /** What it serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(UserProtocol.REPLICA, Placement.WATCHER);

  private static final Bytes AHEAD = Bytes.of("users");
  private static final Duration PERIOD = Duration.ofMillis(500);

  private record Tick() {}

  private record Stored() {}

  private Topology topology = Topology.NONE;
  private UserList latest = UserList.NONE;

  /** The epoch of the users in each peer's topology, as it last said. */
  private final TreeMap<Integer, Long> peers = new TreeMap<>();

  private boolean isTicking;

  /** Null until it is enabled. Till then it takes no users but its topology's. */
  private Ref<UserProtocol.ToClient> client;

  public static Blueprint blueprint() {
    return new Blueprint(INTERFACES, _ -> new UserReplica());
  }

  public UserList latest() {
    return latest;
  }

  @Override
  public void start(Context context) {
    if (context.disk().get(AHEAD) instanceof UserList stored) {
      latest = stored;
    }
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Topology later -> follow(later, context);
      case UserProtocol.Enable enable -> {
        client = enable.client();

        spread(context);
      }
      case UserProtocol.QueryLatest() -> offerToDirectory(context);
      case UserProtocol.ToReplica _ when client == null -> {}
      case UserProtocol.Read read -> {
        var request = new DirectoryProtocol.ReadUsers(context.self().node(), read);
        directory().forEach(node -> context.send(DirectoryProtocol.directoryAt(node), request));
      }
      case UserProtocol.ReadReply reply -> {
        adopt(reply.users(), context);
        context.send(client, reply);
      }
      case UserProtocol.Logged(UserList users) -> adopt(users, context);
      case Digest digest -> hear(digest, context);
      default -> throw new UnexpectedInput("a user replica does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (reminder instanceof Tick) {
      spread(context);
    }
  }

  private void follow(Topology later, Context context) {
    long before = committed().epoch();
    topology = later;
    if (committed().epoch() > latest.epoch()) {
      latest = committed();
      if (context.disk().get(AHEAD) != null) {
        context.disk().write(List.of(new Disk.Delete(AHEAD)));
      }
    }
    if (client != null && (committed().epoch() != before || !isTicking)) {
      spread(context);
    }
  }

  private void adopt(UserList users, Context context) {
    if (users.epoch() > latest.epoch()) {
      context.mark("users taken ahead of the topology");
      latest = users;
      context.disk().put(AHEAD, users);
      context.disk().sync(new Stored());
      context.send(client, new UserProtocol.Logged(users));
      spread(context);
    }
  }

  private void hear(Digest theirs, Context context) {
    peers.put(theirs.node(), theirs.committed());
    var peer = UserProtocol.replicaAt(theirs.node());
    if (theirs.wantsReply()) {
      context.send(peer, digest(false, context));
    } else if (isAhead() && theirs.latest() < latest.epoch()) {
      context.send(peer, new UserProtocol.Logged(latest));
    }
    if (theirs.committed() > committed().epoch()) {
      compareTopologies(theirs.node(), context);
    }
  }

  /** Whichever of the two nodes has the earlier one gets the other's. */
  private void compareTopologies(int node, Context context) {
    context.send(
        DirectoryProtocol.HOST.at(node),
        new DirectoryProtocol.TopologyQuery(context.self().node(), topology.epoch()));
  }

  /**
   * Goes on until every peer has shown these users. A peer that then loses its disk gets the
   * topology back as it starts, but no users that are ahead of that. So those are offered for ever.
   */
  private void spread(Context context) {
    int self = context.self().node();
    List<Integer> targets =
        topology.members().stream()
            .map(ClusterMember::id)
            .filter(node -> node != self && !topology.isRemoved(node))
            .filter(
                node ->
                    isAhead()
                        || peers.getOrDefault(node, UserList.NONE.epoch()) < committed().epoch())
            .toList();
    for (int node : targets) {
      context.send(UserProtocol.replicaAt(node), digest(true, context));
    }
    if (isAhead() && directory().contains(self)) {
      offerToDirectory(context);
    }
    isTicking = isAhead() || !targets.isEmpty();
    if (isTicking) {
      context.setTimer(new Tick(), PERIOD);
    }
  }

  private void offerToDirectory(Context context) {
    context.send(
        DirectoryProtocol.directoryAt(context.self().node()),
        new DirectoryProtocol.RecallUsers(latest));
  }

  private Digest digest(boolean wantsReply, Context context) {
    return new Digest(context.self().node(), committed().epoch(), latest.epoch(), wantsReply);
  }

  private boolean isAhead() {
    return latest.epoch() > committed().epoch();
  }

  private UserList committed() {
    return topology.users().orElse(UserList.NONE);
  }

  private List<Integer> directory() {
    return topology.group(ReplicaGroup.DIRECTORY).map(ReplicaGroup::hosts).orElse(List.of());
  }
}
