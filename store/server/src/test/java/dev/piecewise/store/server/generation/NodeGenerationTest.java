package dev.piecewise.store.server.generation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.net.Admission;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.server.generation.GenerationState.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeGenerationTest implements NodeGeneration.Listener {
  private static final long SECOND = Generation.idAfter(0, 5);
  private static final Map<Integer, String> LIVE = Map.of(0, "a:1", 1, "b:1", 2, "c:1", 3, "d:1");
  private static final Map<Integer, String> COPY = Map.of(0, "x:1", 1, "y:1", 2, "z:1");

  @TempDir Path dir;
  private final List<String> events = new ArrayList<>();

  @Test
  void aCopyIsRefusedUnansweredThoughItHasTheSameGeneration() throws IOException {
    assertThat(start(3, LIVE).judge(1, start(1, COPY).credentialsFor(3), false))
        .matches(it -> it instanceof Admission.Refused refused && !refused.answered());
  }

  @Test
  void aNodeThatHasMovedAloneIsAdmitted() throws IOException {
    NodeGeneration moved = start(1, Map.of(0, "a:1", 1, "y:1", 2, "c:1"));

    assertThat(start(3, LIVE).judge(1, moved.credentialsFor(3), false))
        .isEqualTo(new Admission.Admitted());
  }

  @Test
  void aRecoveredCopyDoesNotSupersedeItsOriginal() throws IOException {
    NodeGeneration copy = recovered(start(1, COPY));
    copy.noteTopology(topologyOf(COPY));
    NodeGeneration live = start(3, LIVE);

    assertThat(live.judge(1, copy.credentialsFor(3), false)).isInstanceOf(Admission.Refused.class);

    assertThat(live.state()).isEqualTo(GenerationState.FOUNDED);
    assertThat(events).isEmpty();
  }

  @Test
  void norDoesAnEmptyNodeOfTheOriginalEnterItsGeneration() throws IOException {
    NodeGeneration copy = recovered(start(1, COPY));
    copy.noteTopology(topologyOf(COPY));
    var empty = new NodeGeneration(dir, false, 3, LIVE);

    assertThat(empty.judge(1, copy.credentialsFor(3), false)).isInstanceOf(Admission.Refused.class);
    assertThat(empty.state()).isEqualTo(GenerationState.EMPTY);

    assertThat(empty.judge(0, start(0, LIVE).credentialsFor(3), false))
        .isEqualTo(new Admission.Admitted());
    assertThat(empty.state()).isEqualTo(GenerationState.FOUNDED);
  }

  @Test
  void anEmptyNodeFollowsAPeerThatItHasDialledHoweverThatSpellsItsAddress() throws IOException {
    var empty = new NodeGeneration(dir, false, 3, Map.of(0, "alias:1", 3, "d:1"));

    assertThat(empty.judge(0, start(0, LIVE).credentialsFor(3), true))
        .isEqualTo(new Admission.Admitted());
  }

  @Test
  void aMemberGivesUpItsStoresOnlyForARunningNodeOfTheNewGeneration() throws IOException {
    NodeGeneration late = start(3, LIVE);
    late.learn(SECOND);
    assertThat(late.isStopping()).isTrue();
    late = start(3, LIVE);
    assertThat(late.state().isSuperseded()).isTrue();
    assertThat(late.state().stores()).isEqualTo(Stores.CURRENT);

    assertThat(late.judge(1, recovered(start(1, LIVE)).credentialsFor(3), false))
        .isInstanceOf(Admission.Refused.class);

    assertThat(events).containsExactly("restart", "restart");
    assertThat(new NodeGeneration(dir.resolve("3"), true, 3, LIVE).state().stores())
        .isEqualTo(Stores.ABANDONED);
    assertThat(start(3, LIVE).ofWitness()).isEqualTo(SECOND);
  }

  @Test
  void aNodeWhoseIdHasGoneToAnotherKeepsItsStoresAndExits() throws IOException {
    var withAnother = new TreeMap<>(LIVE);
    withAnother.put(3, "e:1");
    NodeGeneration survivor = recovered(start(1, LIVE));
    survivor.noteTopology(topologyOf(withAnother));
    NodeGeneration late = start(3, LIVE);

    late.judge(1, survivor.credentialsFor(3), false);

    assertThat(events).endsWith("unknown");
    assertThat(late.state().stores()).isEqualTo(Stores.CURRENT);
  }

  /** Two recoveries draw the same count if the witness has gone back between them. */
  @Test
  void aRivalWithTheSameCountSupersedesButAWitnessThatIsBehindDoesNot() throws IOException {
    GenerationState state = recovered(start(1, LIVE)).state();

    assertThat(state.learn(Generation.idAfter(0, 4)).isSuperseded()).isTrue();
    assertThat(state.learn(Generation.FIRST.id())).isEqualTo(state);
  }

  @Test
  void aNodeThatCannotStoreWhatTheWitnessSaysAtItsStartFails() throws IOException {
    var node = new NodeGeneration(dir.resolve("missing"), true, 3, LIVE);

    node.learn(SECOND);
    node.listen(this);

    assertThat(events).containsExactly("failed");
    assertThat(node.isStopping()).isTrue();
  }

  @Test
  void anyOneDamagedByteLeavesTheGenerationReadable() throws IOException {
    GenerationState state = recovered(start(1, LIVE)).state();
    byte[] stored = Files.readAllBytes(dir.resolve("1/generation"));
    for (int at = 0; at < stored.length; at++) {
      byte[] damaged = stored.clone();
      damaged[at] ^= 1;
      assertThat(GenerationFile.decode(damaged)).contains(state);
    }
  }

  /** B379. */
  @Test
  void aDescriptionDoesNotSayWhoMaySurviveARecovery() throws IOException {
    assertThat(new NodeGeneration(dir, true, 3, LIVE).possibleSurvivors(_ -> completedFuture(null)))
        .isEmpty();
  }

  /** B379. */
  @Test
  void norDoesATopologyThatLacksAMemberOfWhichAPeerKnows() throws IOException {
    var joiner =
        new ClusterMember(4, 1, new ClusterMember.Addresses("", "e:1"), ClusterMember.Role.HOLDER);
    Topology grown = topologyOf(LIVE).with(new Topology(1, List.of(joiner), List.of()));
    NodeGeneration node = start(3, LIVE);
    NodeGeneration peer = start(1, LIVE);
    peer.noteTopology(grown);
    assertThat(node.judge(1, peer.credentialsFor(3), true)).isEqualTo(new Admission.Admitted());
    assertThat(survivorsOf(node).roundTrip().apply(1)).isCompletedExceptionally();

    node.noteTopology(grown);
    assertThat(survivorsOf(node).ids()).containsExactly(0, 1, 2, 4);
    assertThat(survivorsOf(node).roundTrip().apply(1)).isCompleted();
  }

  /** B237, B379. Release 0.1.0 refuses any byte after the addresses, and more than 24 of them. */
  @Test
  void aHelloHasTheStartAndTheEpochInTheFormOfVersion1() {
    var addresses = new TreeMap<Integer, Integer>();
    for (int id = 0; id < PeerAddresses.MOST_NODES; id++) {
      addresses.put(id, id);
    }
    var state = GenerationState.FOUNDED;
    var plain =
        new Credentials(state, 1, Credentials.Standing.MEMBER, 2, addresses, 0, 0, List.of());
    var full =
        new Credentials(state, 1, plain.standing(), 2, addresses, 0x1a2_f000_0003L, 4, List.of(5L));

    assertThat(full.encode().length()).isEqualTo(plain.encode().length());
    Credentials read = Credentials.decode(full.encode()).orElseThrow();
    assertThat(read.receiverSerial()).isEqualTo(full.receiverSerial());
    assertThat(read.membershipEpoch()).isEqualTo(full.membershipEpoch());
    assertThat(read.described()).isEqualTo(addresses.headMap(21));
  }

  /** B470. */
  @Test
  void aHelloHasAsManyEarlierStartsAsFit() {
    List<Long> earlier = LongStream.range(1, 20).map(it -> 0x1a2_f000_0100L - it).boxed().toList();
    var hello =
        new Credentials(
            GenerationState.FOUNDED,
            1,
            Credentials.Standing.MEMBER,
            2,
            Map.of(),
            0x1a2_f000_0100L,
            4,
            earlier);

    Credentials read = Credentials.decode(hello.encode()).orElseThrow();
    assertThat(read.earlierSerials()).isEqualTo(earlier.subList(0, 10));
    assertThat(read.described()).isEmpty();
  }

  private static LeaseRenewer.Peers survivorsOf(NodeGeneration node) {
    return node.possibleSurvivors(_ -> completedFuture(null)).orElseThrow();
  }

  private NodeGeneration start(int node, Map<Integer, String> described) throws IOException {
    var generation =
        new NodeGeneration(Files.createDirectories(dir.resolve("" + node)), true, node, described);
    generation.opened();
    generation.listen(this);
    generation.noteTopology(topologyOf(LIVE));
    return generation;
  }

  private static NodeGeneration recovered(NodeGeneration node) {
    node.prepare(0, 0, SECOND);
    node.learn(SECOND);
    return node;
  }

  private static Topology topologyOf(Map<Integer, String> peers) {
    var members = new ArrayList<ClusterMember>();
    new TreeMap<>(peers)
        .forEach(
            (id, peer) ->
                members.add(
                    new ClusterMember(
                        id, 0, new ClusterMember.Addresses("", peer), ClusterMember.Role.HOLDER)));
    return new Topology(0, members, List.of());
  }

  @Override
  public void changed() {}

  @Override
  public void restart(String reason) {
    events.add("restart");
  }

  @Override
  public void removed() {
    events.add("removed");
  }

  @Override
  public void unknown(String reason) {
    events.add("unknown");
  }

  @Override
  public void failed(UncheckedIOException failure) {
    events.add("failed");
  }
}
