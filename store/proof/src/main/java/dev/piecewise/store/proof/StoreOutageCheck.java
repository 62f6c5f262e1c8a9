package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.AnyStoreClient;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.replication.Replica;
import java.util.List;

/**
 * The real stack serves the clients of its healthy nodes, while a node stays stopped or a disk
 * hung. No link stays cut, since the runtime goes round it. All clients want the same keys, so none
 * may stay locked by the others' attempts.
 */
final class StoreOutageCheck {
  private static final List<Integer> NODES = StoreScenario.NODES;

  private StoreOutageCheck() {}

  static Check check() {
    Piece clients =
        StorePieces.anyClients(StoreScenario.COORDINATORS, DigitWorkload.commands(), 3, true);
    Search founding = Search.deep(Bounds.standard(), 10_000, 1_000);
    Check check =
        StoreScenario.ALL_REAL
            .check("store.outages", StoreScenario.ALL_REAL.store(), clients)
            .patience(30_000)
            .reachesMark("answered Committed", "recovered an undecided attempt")
            .search(
                Search.deep(Bounds.standard().duplicates(4).inFlight(80), 120, 300)
                    .from(
                        "every replica is trusted", StoreOutageCheck::allAreTrusted, founding, 4));
    for (int node : NODES) {
      int next = (node + 1) % NODES.size();
      int last = (node + 2) % NODES.size();
      List<Integer> others = List.of(next, last);
      check = despite(check, Outage.stoppedNode(node), "node " + node + " is stopped", others);
      check = despite(check, Outage.hungDisk(node), "the disk of node " + node + " hangs", others);
    }
    return check;
  }

  private static Check despite(Check check, Outage outage, String trouble, List<Integer> healthy) {
    return check.finishesDespite(
        outage,
        "the healthy nodes are served, and no key stays locked, while " + trouble,
        view ->
            healthy.stream().allMatch(node -> isServed(view, node))
                && NODES.stream()
                    .allMatch(
                        node -> outage.stoppedNodes().contains(node) || holdsNoKey(view, node)));
  }

  private static boolean isServed(View view, int node) {
    return view.at(Store.CLIENT.at(node), AnyStoreClient.class).unanswered() == 0;
  }

  private static boolean holdsNoKey(View view, int node) {
    return StoreScenario.MAP.owners().stream()
        .allMatch(
            it -> view.at(Shard.at(node, it.shard()), Participant.class).status().undecided() == 0);
  }

  private static boolean allAreTrusted(View view) {
    return view.all(Replica.class).stream()
        .allMatch(it -> it.hasStarted() && it.status().trusted());
  }
}
