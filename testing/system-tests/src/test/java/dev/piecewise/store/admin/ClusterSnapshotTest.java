package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.identity.generation.GenerationState;
import dev.piecewise.store.identity.generation.PeerAddresses;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.DiskReport;
import dev.piecewise.store.node.DiskReport.WitnessContact;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.NodeReport.Replica.State;
import dev.piecewise.store.node.TopologyReport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSnapshotTest {
  private static final DiskReport STRANDED =
      new DiskReport(
          DiskVerdict.UNVOUCHED, 1, true, null, List.of(new WitnessContact("w:1", true)));

  /**
   * It reports on a cluster that has changed, and then has no topology or only the founding one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatFailsInMidSurveyVouchesForNoOlderMap(boolean comesBackEmpty) throws IOException {
    try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = new Address("127.0.0.1", node.getLocalPort());
      var member = new ClusterConfig.Member(client, new Address("127.0.0.1", 1), false);
      var config = new ClusterConfig("books", 1, List.of(member), null);
      var leading =
          List.of(
              new NodeReport.Replica(
                  0,
                  1,
                  true,
                  NodeReport.Replica.State.CAUGHT_UP,
                  true,
                  1,
                  0,
                  0,
                  0,
                  0,
                  0,
                  Map.of(),
                  null));
      var report =
          new NodeReport(
              config.identity(),
              null,
              0,
              1,
              "",
              null,
              0,
              0,
              true,
              true,
              false,
              7,
              null,
              List.of(),
              GenerationState.FOUNDED,
              new PeerAddresses(Map.of(), Map.of()),
              false,
              null,
              leading,
              null,
              Map.of(),
              null);
      Object topology = comesBackEmpty ? TopologyReport.founding(config) : "no topology";
      Thread.startVirtualThread(() -> answer(node, report, topology));

      assertThat(ClusterSnapshot.of(config).status().shards())
          .extracting(Status.Shard::state)
          .containsExactly(Status.Health.UNAVAILABLE);
    }
  }

  @Test
  void aChildWithoutAQuorumShowsInItsParent() {
    var child = new TopologyReport.Child(1, 0, 8192, List.of(0, 1, 3));
    Status.Shard parent =
        survey(
                List.of(child),
                report(0, replica(0, true, State.CAUGHT_UP), replica(1, false, State.CAUGHT_UP)),
                report(1, replica(0, false, State.CAUGHT_UP), replica(1, false, State.RESTARTED)),
                report(2, replica(0, false, State.CAUGHT_UP)))
            .status()
            .ownerOf(8192);
    assertThat(parent.state()).isEqualTo(Status.Health.UNAVAILABLE);
    assertThat(parent.diagnosis().reason()).contains("from 8192 up", "shard 1");
    assertThat(parent.diagnosis().cure()).startsWith("Start node 3");
  }

  @Test
  void aFencedProcessIsNamedThoughThereIsNoLeader() {
    var knowing =
        new NodeReport.Replica(
            0, 2, false, State.CAUGHT_UP, false, 1, 0, 0, 0, 0, 0, Map.of(0, 8L), null);
    Status status =
        survey(
                List.of(),
                report(0, replica(0, false, State.CAUGHT_UP)),
                report(1, replica(0, false, State.RESTARTED)),
                report(2, knowing))
            .status();
    assertThat(status.ownerOf(0).diagnosis().cure())
        .startsWith("Restart node 0")
        .doesNotContain("recover");
  }

  @Test
  void nobodyIsToldToRecoverTheDirectoryBeforeStartingUnlistedNodes() {
    assertThat(survey(List.of(), report(0)).status().directoryDiagnosis().cure())
        .contains("Before any `recover`, start every node");
  }

  @Test
  void oldDisksAreNamedWithTheirCure() {
    var old = new DiskReport(DiskVerdict.OLD, 1, true, null, List.of());
    Status status =
        survey(
                List.of(),
                report(0, old, replica(0, false, State.COPIED_LOG)),
                report(1, old, replica(0, false, State.COPIED_LOG)),
                report(2, replica(0, false, State.CAUGHT_UP)))
            .status();

    assertThat(status.nodes()).map(Status.Node::oldDisk).containsExactly(true, true, false, false);
    assertThat(status.ownerOf(0).diagnosis().reason())
        .isEqualTo("Nodes 0 and 1 are on a disk that has gone back.");
    assertThat(status.ownerOf(0).diagnosis().cure())
        .contains("`recover --accept-data-loss`")
        .doesNotContain("resume");
  }

  @Test
  void nodesThatWaitAreNamedWithTheWitnessAndTheCure() {
    ClusterSnapshot cluster = allRestarted(STRANDED, STRANDED, STRANDED);
    Status status = cluster.status();

    assertThat(status.ownerOf(0).diagnosis().cure()).contains("`resume`").doesNotContain("recover");
    assertThat(status.witnesses())
        .map(WitnessStatus::state)
        .containsExactly(WitnessStatus.State.UP);
    assertThat(Resumption.objectionIn(cluster)).isEmpty();
    assertThat(Resumption.of(cluster))
        .isEqualTo(new Resumption(List.of(0, 1, 2), List.of(3), List.of()));
  }

  /** B472. */
  @Test
  void aWitnessWhoseRecordIsStaleIsNotToBeBroughtBack() {
    assertThat(allRestarted(STRANDED, STRANDED, STRANDED).status().ownerOf(0).diagnosis().cure())
        .contains("record had stopped", "`resume`")
        .doesNotContain("within reach");
  }

  @Test
  void aWitnessThatNoNodeHearsIsDownAndResumeIsNoCure() {
    var cutOff =
        new DiskReport(
            DiskVerdict.WAITING, 1, false, null, List.of(new WitnessContact("w:1", false)));
    Status status = allRestarted(cutOff, cutOff, cutOff).status();

    assertThat(status.witnessProblem().reason()).startsWith("w:1 is down.");
    assertThat(status.ownerOf(0).diagnosis().cure())
        .contains("within reach")
        .doesNotContain("resume");
    assertThat(allRestarted(STRANDED, cutOff, STRANDED).status().witnessProblem().reason())
        .isEqualTo("w:1 is not heard by node 1.");
  }

  @Test
  void noNodeIsResumedWhileOneMayYetReadTheWitness() {
    var reading = new DiskReport(DiskVerdict.WAITING, 1, false, null, List.of());

    assertThat(Resumption.objectionIn(allRestarted(STRANDED, reading, STRANDED)).orElseThrow())
        .contains("have yet to answer node 1");
  }

  @Test
  void noNodeIsResumedWhileAnotherHasALaterTopology() {
    ClusterSnapshot cluster =
        survey(List.of(), report(0, STRANDED), report(3, 5, DiskReport.SERVING));

    assertThat(Resumption.objectionIn(cluster).orElseThrow())
        .startsWith("the topology of node 3 is later than that of node 0");
  }

  private static ClusterSnapshot allRestarted(DiskReport... disks) {
    return survey(
        List.of(),
        IntStream.range(0, disks.length)
            .mapToObj(id -> report(id, disks[id], replica(0, false, State.RESTARTED)))
            .toArray(NodeReport[]::new));
  }

  @Test
  void restartedMembersWaitForTheNewcomerOfTheirMove() {
    NodeReport[] restarted =
        IntStream.range(0, 3)
            .mapToObj(id -> report(id, replica(0, false, State.RESTARTED)))
            .toArray(NodeReport[]::new);

    ClusterSnapshot clusterSnapshot =
        survey(List.of(), List.of(new TopologyReport.Joiner(0, 3)), restarted);

    assertThat(clusterSnapshot.status().ownerOf(0).diagnosis().cure()).startsWith("Start node 3,");
  }

  @Test
  void aDeadNewcomerIsNamedThoughMostOfTheFormerMembersAreWell() {
    ClusterSnapshot clusterSnapshot =
        survey(
            List.of(),
            List.of(new TopologyReport.Joiner(0, 3)),
            report(0, replica(0, false, State.CAUGHT_UP)),
            report(1, replica(0, false, State.CAUGHT_UP)),
            report(2, replica(0, false, State.RESTARTED)));

    assertThat(clusterSnapshot.status().ownerOf(0).diagnosis().cure()).startsWith("Start node 3,");
  }

  /** Of four nodes, with one shard on the first three. */
  private static ClusterSnapshot survey(
      List<TopologyReport.Child> children, NodeReport... reports) {
    return survey(children, List.of(), reports);
  }

  private static ClusterSnapshot survey(
      List<TopologyReport.Child> children,
      List<TopologyReport.Joiner> joiners,
      NodeReport... reports) {
    var config =
        new ClusterConfig(
            "books", 1, IntStream.range(0, 4).mapToObj(ClusterSnapshotTest::member).toList(), null);
    var shard =
        new TopologyReport.Shard(0, 0, 16383, List.of(0, 1, 2), !children.isEmpty(), false, 0);
    var topologyReport =
        new TopologyReport(
            0,
            config,
            config.ids(),
            List.of(),
            List.of(0, 1, 2),
            List.of(shard),
            children,
            joiners);
    return new ClusterSnapshot(
        config,
        topologyReport,
        Stream.of(reports).collect(Collectors.toMap(NodeReport::id, it -> it)),
        List.of(),
        List.of());
  }

  private static ClusterConfig.Member member(int id) {
    return new ClusterConfig.Member(
        new Address("client", 1 + id), new Address("peer", 1 + id), false);
  }

  private static NodeReport report(int id, NodeReport.Replica... replicas) {
    return report(id, DiskReport.SERVING, replicas);
  }

  private static NodeReport report(int id, DiskReport disk, NodeReport.Replica... replicas) {
    return report(id, 0, disk, replicas);
  }

  private static NodeReport report(
      int id, long epoch, DiskReport disk, NodeReport.Replica... replicas) {
    return new NodeReport(
        "",
        null,
        id,
        1,
        "",
        null,
        0,
        0,
        true,
        disk.verdict() == DiskVerdict.CURRENT,
        false,
        epoch,
        disk,
        List.of(),
        GenerationState.FOUNDED,
        new PeerAddresses(Map.of(), Map.of()),
        false,
        null,
        List.of(replicas),
        null,
        Map.of(),
        null);
  }

  private static NodeReport.Replica replica(int shard, boolean serving, State state) {
    return new NodeReport.Replica(shard, 1, serving, state, true, 1, 0, 0, 0, 0, 0, Map.of(), null);
  }

  private static void answer(ServerSocket node, Object... replies) {
    for (Object reply : replies) {
      try (var socket = node.accept()) {
        String json = Json.write(reply);
        socket
            .getOutputStream()
            .write(("$" + json.length() + "\r\n" + json + "\r\n").getBytes(UTF_8));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
