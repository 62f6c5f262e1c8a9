package dev.piecewise.store.identity.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.net.Admission;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.identity.generation.GenerationState.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    assertThat(start(3, LIVE).state().current().id()).isEqualTo(SECOND);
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
