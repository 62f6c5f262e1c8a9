package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Departure;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * B413. A joiner that the directory has given up returns while the next aim copies, and the earlier
 * order gives it a vote. No restart is told to wait for it.
 */
class ReturningJoinerTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final int JOINER = 3;
  private static final int LEARNER = 6;
  static final List<List<Integer>> ORDERS =
      List.of(List.of(0, 1, JOINER), List.of(0, 4, JOINER), List.of(4, 5, JOINER));

  @ParameterizedTest
  @FieldSource("ORDERS")
  void whatItAloneAcknowledgedSurvivesAnyOneDamagedDisk(List<Integer> order) {
    for (int damaged : electorsOf(order)) {
      losesNothing(order, damaged, false);
      losesNothing(order, damaged, true);
    }
  }

  private static void losesNothing(List<Integer> order, int damaged, boolean isErased) {
    var group = new DrivenGroup(4);
    DrivenGroup.Backup disk =
        isErased ? new DrivenGroup.Backup(Map.of(), List.of()) : group.node(damaged).backUp();
    List<DrivenGroup.Node> electors = electorsOf(order).stream().map(group::node).toList();
    List<Departure> departures =
        MEMBERS.stream().filter(id -> !order.contains(id)).map(id -> new Departure(id, 1)).toList();
    var listing = new Log.ListedInTopology(0, electorsOf(order), departures);
    commitWithTheJoiner(group, order);

    group.node(JOINER).cutOff = true;
    group.node(damaged).restore(disk);
    electors.forEach(node -> node.boot(listing));
    group.run();
    assertThat(electors).noneMatch(node -> node.status().elected());

    group.node(JOINER).cutOff = false;
    group.node(JOINER).boot(listing);
    group.run();
    assertThat(group.leader().orElseThrow().applied).containsExactly("confirmed");
  }

  private static void commitWithTheJoiner(DrivenGroup group, List<Integer> order) {
    group.node(JOINER).cutOff = true;
    group.node(0).take(new Log.ChangeMembers(group.node(0).leadership, order, 1));
    group.node(0).take(new Log.CatchUp(List.of(0, 1, LEARNER), 2));
    group.run();
    assertThat(group.node(0).status().members().everyone()).isEqualTo(MEMBERS);

    group.node(JOINER).cutOff = false;
    group.run();
    DrivenGroup.Node leader = group.node(order.getFirst());
    assertThat(leader.status().members().everyone()).isEqualTo(order);

    group.node(order.get(1)).cutOff = true;
    leader.propose("confirmed", 1);
    assertThat(leader.applied).containsExactly("confirmed");
    group.node(order.get(1)).cutOff = false;
  }

  private static List<Integer> electorsOf(List<Integer> order) {
    return Stream.concat(MEMBERS.stream(), order.stream())
        .distinct()
        .filter(id -> id != JOINER)
        .toList();
  }
}
