package dev.piecewise.store.node;

import static dev.piecewise.store.node.FounderCensus.PATIENCE;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.node.BootstrapRules.Accept;
import dev.piecewise.store.node.BootstrapRules.Decision;
import dev.piecewise.store.node.BootstrapRules.Refuse;
import dev.piecewise.store.node.BootstrapRules.Undecided;
import dev.piecewise.store.node.ClusterBinding.Prepared;
import dev.piecewise.store.node.ClusterBinding.Unbound;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first of 96 founders, whose groups are the nodes 0 to 2, 3 to 5 and so on. */
class FounderCensusTest {
  private static final List<Integer> ALL = IntStream.range(0, 96).boxed().toList();

  private final FounderCensus census =
      new FounderCensus(
          ALL, IntStream.range(0, 32).mapToObj(it -> ALL.subList(3 * it, 3 * it + 3)).toList());

  private static Prepared prepared(int nonce) {
    return new Prepared(new ClusterIdentity("%016x".formatted(nonce), 60), "");
  }

  private static Map<Integer, ClusterBinding> allBut(Integer... silent) {
    var answers = new HashMap<Integer, ClusterBinding>();
    ALL.forEach(node -> answers.put(node, prepared(node)));
    List.of(silent).forEach(answers::remove);
    return answers;
  }

  private Decision round(Map<Integer, ClusterBinding> answers, Duration now) {
    Map<Integer, ClusterBinding> known = census.record(answers, now);
    return new BootstrapRules(0, ALL, ALL, census.excused(now)).decide(known);
  }

  @Test
  void foundersNeedNotAllAnswerInOneRoundAndTheLatestAnswerCounts() {
    assertThat(round(allBut(7), ZERO)).isInstanceOf(Undecided.class);
    Map<Integer, ClusterBinding> later = allBut(8);
    later.put(9, prepared(999));

    var founding = (Accept) round(later, ZERO);

    assertThat(founding.bound().includes(prepared(8))).isTrue();
    assertThat(founding.bound().includes(prepared(999))).isTrue();
    assertThat(founding.bound().includes(prepared(9))).isFalse();
  }

  @Test
  void aFounderThatNeverComesIsLeftOutAndItsFolderIsRefusedLater() {
    round(allBut(7, 50), ZERO);
    assertThat(round(allBut(7), PATIENCE)).as("one has just come").isInstanceOf(Undecided.class);

    var founding = (Accept) round(allBut(7), PATIENCE.multipliedBy(2));

    assertThat(founding.bound().nonces()).hasSize(95);
    Map<Integer, ClusterBinding> seenByLatecomer = allBut();
    seenByLatecomer.replaceAll((node, own) -> node == 7 ? own : founding.bound());
    assertThat(new BootstrapRules(7, ALL, ALL).decide(seenByLatecomer)).isInstanceOf(Refuse.class);
  }

  @Test
  void twoOfOneGroupAreWaitedFor() {
    assertStillWaits(allBut(6, 7));
  }

  @Test
  void manyAreWaitedFor() {
    assertStillWaits(allBut(3, 6, 9, 12));
  }

  @Test
  void oneThatAnswersFromAnotherFolderIsWaitedFor() {
    Map<Integer, ClusterBinding> answers = allBut();
    answers.put(7, new Unbound());

    assertStillWaits(answers);
  }

  private void assertStillWaits(Map<Integer, ClusterBinding> answers) {
    round(answers, ZERO);
    assertThat(round(answers, Duration.ofDays(1))).isInstanceOf(Undecided.class);
  }
}
