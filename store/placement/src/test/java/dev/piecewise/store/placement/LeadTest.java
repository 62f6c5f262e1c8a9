package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ChangeOutcome.Reason;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes in three zones lead two shards each. Nodes 1 and 4 are in the second zone. */
class LeadTest {
  private static final Topology FOUNDING =
      PlacementScenario.of(
              6,
              List.of(0, 1, 2),
              IntStream.range(0, 12)
                  .mapToObj(it -> List.of(it % 6, (it + 1) % 6, (it + 2) % 6))
                  .toList())
          .inZones("abcabc")
          .founding();

  private static final PlacementSettings BALANCING =
      PlacementSettings.production(REPAIR_SECONDS, Optional.of(0));

  @Test
  void aLeadStaysWhereAnOperatorPutsIt() {
    var directory = new DrivenDirectory(FOUNDING, BALANCING);
    long request = directory.ask(new TopologyChange.Lead(0, 2));
    directory.pass(60);

    assertThat(directory.outcomeOf(request)).isEqualTo(new ChangeOutcome.Done());
    assertThat(directory.hostsOf(0)).containsExactly(2, 1, 0);
  }

  @Test
  void onlyAMemberThatIsUpIsGivenIt() {
    var directory = new DrivenDirectory(FOUNDING, BALANCING);
    directory.dead.add(1);
    directory.pass(7);

    assertThat(directory.outcomeOf(directory.ask(new TopologyChange.Lead(0, 3))))
        .isEqualTo(new ChangeOutcome.Refused(Reason.NOT_A_MEMBER, 3));
    assertThat(directory.outcomeOf(directory.ask(new TopologyChange.Lead(0, 1))))
        .isEqualTo(new ChangeOutcome.Refused(Reason.NODE_DOWN, 1));
  }

  @Test
  void leadsGoToTheirZoneAndTheBalancerLeavesThemThere() {
    Optional<String> zone = FOUNDING.member(1).orElseThrow().addresses().zone();
    var directory = new DrivenDirectory(FOUNDING, BALANCING.leadingIn(zone));
    directory.pass(20);
    long epoch = directory.topology().epoch();
    directory.pass(60);

    assertThat(directory.topology().groups()).map(it -> it.members().getFirst()).containsOnly(1, 4);
    assertThat(directory.topology().epoch()).isEqualTo(epoch);
  }
}
