package dev.piecewise.store.identity.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.identity.generation.GenerationState.Stores;
import java.util.List;
import org.junit.jupiter.api.Test;

class GenerationForkTest {
  @Test
  void anOrdinaryRecoveryIsNoFork() {
    assertThat(recovered(Generation.FIRST, 2 * Generation.MOST_ANCESTORS).fork()).isZero();
  }

  @Test
  void aForkLastsThroughAnyRecoveriesUntilTheNextFork() {
    Generation copy = forked(recovered(Generation.FIRST, 3), 7);
    assertThat(copy.fork()).isEqualTo(copy.id());

    Generation later = recovered(copy, 2 * Generation.MOST_ANCESTORS);
    assertThat(later.fork()).isEqualTo(copy.id());
    assertThat(later.ancestors()).hasSize(Generation.MOST_ANCESTORS);

    Generation copyOfCopy = forked(later, 7);
    assertThat(recovered(copyOfCopy, 2 * Generation.MOST_ANCESTORS).fork())
        .isEqualTo(copyOfCopy.id());
  }

  @Test
  void twoCopiesOfOneClusterDiffer() {
    assertThat(forked(Generation.FIRST, 7).fork()).isNotEqualTo(forked(Generation.FIRST, 8).fork());
  }

  @Test
  void anEmptyNodeKnowsNoForkUntilItHasMetAPeer() {
    Generation copy = forked(Generation.FIRST, 7);
    var peer = new GenerationState(recovered(copy, 1), Stores.CURRENT, List.of(), 0);

    assertThat(GenerationState.EMPTY.knownFork()).isEmpty();
    assertThat(GenerationState.EMPTY.meet(peer, true).knownFork()).hasValue(copy.id());
  }

  @Test
  void norDoesOneThatARecoveryHasLeftBehind() {
    assertThat(GenerationState.FOUNDED.learn(Generation.forkAfter(0, 7)).knownFork()).isEmpty();
  }

  private static Generation forked(Generation parent, long random) {
    return parent.followedBy(Generation.forkAfter(parent.id(), random));
  }

  private static Generation recovered(Generation first, int times) {
    Generation last = first;
    for (int time = 0; time < times; time++) {
      last = last.followedBy(Generation.idAfter(last.id(), -1));
    }
    return last;
  }
}
