package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * B231. The directory's leader has died between writing a topology to the witness and telling it.
 */
class UntoldTopologyTest {
  private static final Topology FOUNDING =
      PlacementScenario.of(4, List.of(0, 1, 2), List.of(List.of(0, 1, 2))).founding();
  private static final Topology UNTOLD =
      FOUNDING.with(
          new Topology(
              1,
              List.of(),
              List.of(FOUNDING.group(0).orElseThrow().aimedAt(List.of(0, 1, 3)).inEpoch(1))));

  private final DrivenNode running = new DrivenNode(FOUNDING);

  @Test
  void aNodeThatKeptRunningPassesItOnSoThatAnOldDiskCounts() {
    running.judge(DiskVerdict.CURRENT, FOUNDING);
    var old = new DrivenNode(FOUNDING);
    old.judge(DiskVerdict.OLD, UNTOLD);
    askForTopology(old);
    assertThat(old.sent(ReplicaLifecycle.ListedInTopology.class)).isEmpty();

    running.pass(RestartCheck.SILENT_DIRECTORY_TICKS);
    assertThat(running.sent(Identity.Get.class)).hasSize(1);
    running.receive(new Identity.Latest(Optional.of(new TopologyRecord(2, UNTOLD))));
    askForTopology(old);

    assertThat(old.status().topology()).isEqualTo(UNTOLD);
    assertThat(old.sent(ReplicaLifecycle.ListedInTopology.class)).hasSize(2);
  }

  private void askForTopology(DrivenNode asker) {
    running.receive(new DirectoryProtocol.TopologyQuery(2, asker.status().topology().epoch()));
    asker.receive(running.sent(DirectoryProtocol.TopologyReply.class).getLast());
    asker.finishSyncs();
  }
}
