package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;

/** Two healthy replicas of three go on, however long the third stays stopped, cut off or hung. */
final class OutageChecks {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private OutageChecks() {}

  static List<Check> all() {
    Check check =
        RaftScenario.ofThree(new AnyLogClient.Demand(8, 8, 4))
            .with(RaftPieces.GATHERING)
            .progress("outages", Crash.INTACT_DISK)
            .reachesMark("leader cut off")
            .search(
                RaftScenario.onceFounded(
                    Search.deep(
                        Bounds.standard().crashes(1).duplicates(10).timers(40), 1_500, 150)));
    for (int node : NODES) {
      int next = (node + 1) % NODES.size();
      int last = (node + 2) % NODES.size();
      check = despite(check, Outage.stoppedNode(node), node, "is stopped");
      check = despite(check, Outage.hungDisk(node), node, "has a hung disk");
      check = despite(check, Outage.cutLink(node, next), node, "is cut off from node " + next);
      Outage deaf = Outage.cutOneWay(next, node).and(Outage.cutOneWay(last, node));
      Outage mute = Outage.cutOneWay(node, next).and(Outage.cutOneWay(node, last));
      check = despite(check, deaf, node, "receives nothing");
      check = despite(check, mute, node, "can send nothing");
    }
    return List.of(check);
  }

  private static Check despite(Check check, Outage outage, int victim, String trouble) {
    return check.finishesDespite(
        outage,
        "a leader commits its log while node " + victim + " " + trouble,
        view -> commitsOrIsExcused(view, outage, victim));
  }

  /** A replica that has restarted counts only once a trusted majority has cleared it. */
  private static boolean commitsOrIsExcused(View view, Outage outage, int victim) {
    List<ReplicaStatus> running =
        RaftStates.statuses(view).stream()
            .filter(it -> !outage.stoppedNodes().contains(it.node()))
            .toList();
    return running.stream().filter(it -> it.node() != victim && it.trusted()).count() < 2
        || running.stream().anyMatch(it -> commitsWithAFollower(it, running, outage));
  }

  private static boolean commitsWithAFollower(
      ReplicaStatus leader, List<ReplicaStatus> running, Outage outage) {
    return leader.leading()
        && leader.commitIndex() == leader.lastIndex()
        && running.stream()
            .filter(it -> it.node() != leader.node() && it.term() == leader.term())
            .anyMatch(
                it ->
                    it.leader() == leader.node()
                        && !outage.cutLinks().contains(new Outage.Link(it.node(), leader.node()))
                        && !outage.cutLinks().contains(new Outage.Link(leader.node(), it.node())));
  }
}
