package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.UserList;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A leader's linearizable reads of the users. Each is made on the draft, and answered once that
 * draft is logged and the leadership has been confirmed.
 */
final class UserReads {
  private static final int MOST_WAITING = 256;

  private record Waiting(int node, UserProtocol.ReadReply reply, long write, long confirmation) {}

  private final TopologyStore topologyStore;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  UserReads(TopologyStore topologyStore) {
    this.topologyStore = topologyStore;
  }

  void begin(DirectoryProtocol.ReadUsers request, boolean lacksWitness, Context context) {
    if (waiting.size() < MOST_WAITING) {
      topologyStore.flush(context);
      var reply =
          new UserProtocol.ReadReply(
              request.read().number(),
              topologyStore.draft().users().orElse(UserList.NONE),
              topologyStore.fence(),
              request.read().change().filter(_ -> lacksWitness).flatMap(topologyStore::outcomeOf));
      waiting.add(
          new Waiting(
              request.node(), reply, topologyStore.writesSent(), topologyStore.confirm(context)));
    }
  }

  /** Takes the number of the last confirmation that the table has answered. */
  void answerThoseDue(long confirmed, Context context) {
    while (!waiting.isEmpty()
        && waiting.getFirst().confirmation() <= confirmed
        && waiting.getFirst().write() <= topologyStore.writesAcknowledged()) {
      Waiting due = waiting.removeFirst();
      context.send(UserProtocol.replicaAt(due.node()), due.reply());
    }
  }
}
