package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.node.BootstrapRules.Accept;
import dev.piecewise.store.node.BootstrapRules.Decision;
import dev.piecewise.store.node.BootstrapRules.Undecided;
import dev.piecewise.store.node.ClusterBinding.Bound;
import dev.piecewise.store.node.ClusterBinding.Prepared;
import dev.piecewise.store.node.ClusterBinding.Unbound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Starts four founders on every mix of folders, and has them poll in every order, with every set of
 * silent peers. A crash needs no step of its own, since a node keeps nothing but its folder.
 */
class BootstrapRulesTest {
  private static final List<Integer> NODES = List.of(0, 1, 2, 3);
  private static final int EVERYONE = (1 << NODES.size()) - 1;
  private static final Bound EARLIER = boundTo('a');
  private static final Bound OTHER = boundTo('b');

  private static Prepared prepared(char founding, int node) {
    return new Prepared(new ClusterIdentity(String.valueOf(founding).repeat(15) + node, 60), "");
  }

  private static Bound boundTo(char founding) {
    return new Bound(
        new ClusterIdentity(String.valueOf(founding).repeat(16), 60),
        NODES.stream().map(node -> prepared(founding, node).proposal().id()).toList());
  }

  /** {@code heard} has a bit for each node that answers. */
  private static Decision decide(int node, List<ClusterBinding> folders, int heard) {
    var answers = new HashMap<Integer, ClusterBinding>();
    NODES.stream()
        .filter(other -> other == node || (heard & (1 << other)) != 0)
        .forEach(other -> answers.put(other, folders.get(other)));
    return new BootstrapRules(node, NODES, NODES).decide(answers);
  }

  @Test
  void theFoundersOfALargeClusterAskFewAndHearOfTheFoundingInTwoSteps() {
    List<Integer> all = IntStream.range(0, 768).boxed().toList();
    var random = new SplittableRandom(1);
    List<List<Integer>> informants =
        all.stream().map(id -> new BootstrapRules(id, all, all).informants(random)).toList();

    assertThat(informants.getFirst()).as("the first asks all").isEmpty();
    for (int id : all.subList(1, all.size())) {
      assertThat(informants.get(id)).hasSizeBetween(1, 2).doesNotContain(id);
      int parent = informants.get(id).getFirst();
      assertThat(parent == 0 ? 0 : informants.get(parent).getFirst()).isZero();
    }
    assertThat(all).allMatch(id -> informants.stream().filter(it -> it.contains(id)).count() < 40);
  }

  @Test
  void noFolderIsBoundToTheWrongFounding() {
    var seen = new HashSet<List<ClusterBinding>>();
    forEveryMix(List.of(), seen);

    assertThat(seen).hasSizeGreaterThan(5 * 5 * 5 * 5);
  }

  private void forEveryMix(List<ClusterBinding> first, Set<List<ClusterBinding>> seen) {
    int node = first.size();
    if (node == NODES.size()) {
      explore(first, seen);
      return;
    }
    for (ClusterBinding folder :
        List.of(new Unbound(), prepared('c', node), prepared('a', node), EARLIER, OTHER)) {
      var longer = new ArrayList<>(first);
      longer.add(folder);
      forEveryMix(longer, seen);
    }
  }

  private void explore(List<ClusterBinding> folders, Set<List<ClusterBinding>> seen) {
    if (!seen.add(folders)) {
      return;
    }
    for (int node : NODES) {
      for (int heard = 0; heard <= EVERYONE; heard++) {
        if (folders.get(node) instanceof Prepared own
            && decide(node, folders, heard) instanceof Accept(Bound bound, _)) {
          assertRightful(folders, node, own, bound);
          var next = new ArrayList<>(folders);
          next.set(node, bound);
          explore(next, seen);
        }
      }
    }
  }

  private static void assertRightful(
      List<ClusterBinding> folders, int node, Prepared own, Bound bound) {
    assertThat(bound.nonces()).contains(own.proposal().id());
    if (!folders.contains(bound)) {
      assertThat(node).as("who draws an id").isZero();
      assertThat(folders).as("a new founding").allMatch(Prepared.class::isInstance);
    }
  }

  @Test
  void preparedFoundersAllEndInOneFoundingWithANewId() {
    var folders = new ArrayList<ClusterBinding>();
    NODES.forEach(node -> folders.add(prepared('a', node)));
    folders.set(0, ((Accept) decide(0, folders, EVERYONE)).bound());
    // Any member can pass the founding on, so the first may die now.
    IntStream.range(1, NODES.size())
        .forEach(
            node -> folders.set(node, ((Accept) decide(node, folders, 1 << (node - 1))).bound()));

    assertThat(folders).containsOnly(folders.getFirst()).doesNotContain(EARLIER);
  }

  @Test
  void foundersWaitBesideAStaleFolder() {
    List<ClusterBinding> folders =
        List.of(EARLIER, prepared('c', 1), prepared('c', 2), prepared('c', 3));

    assertThat(((Undecided) decide(1, folders, EVERYONE)).reason())
        .contains("nodes [0] have folders from another founding");
  }

  /** B2015. A folder and the witnesses have only the text. */
  @Test
  void theFoundingKeepsWhatItsBackupHadForgotten() {
    var member = new ClusterConfig.Member(Address.parse("a:1"), Address.parse("a:2"), false);
    var config = new ClusterConfig("books", 2, List.of(member), null);
    List<ClusterBinding> folders =
        NODES.stream()
            .map(node -> new Prepared(prepared('c', node).proposal().forgettingBelow(77), ""))
            .map(
                it -> ClusterBinding.parse(config, config.layout() + it.suffix(), "").orElseThrow())
            .toList();

    Bound bound = ((Accept) decide(0, folders, EVERYONE)).bound();
    assertThat(bound.founding().forgottenBelowMillis()).isEqualTo(77);
  }

  @Test
  void foundersWithDifferentRetentionTimesFoundNothing() {
    var longer = new Prepared(new ClusterIdentity("f".repeat(16), 61), "");
    List<ClusterBinding> folders =
        List.of(prepared('c', 0), prepared('c', 1), prepared('c', 2), longer);

    assertThat(((Undecided) decide(0, folders, EVERYONE)).reason()).contains("[60, 60, 60, 61]");
  }
}
