package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final Membership THREE = Membership.of(List.of(0, 1, 2));

  @Test
  void twoTrustedReplicasOfThreeAreAQuorum() {
    assertThat(isQuorum(THREE, Set.of(0, 2), Set.of(0, 2))).isTrue();
  }

  @Test
  void aQuorumThatNeedsASuspectNeedsEveryone() {
    assertThat(isQuorum(THREE, Set.of(0, 1), Set.of(0, 2))).isFalse();
    assertThat(isQuorum(THREE, Set.of(0, 1, 2), Set.of())).isTrue();
  }

  @Test
  void anEmptyDiskKnowsNoQuorum() {
    assertThat(isQuorum(Membership.UNKNOWN, Set.of(0, 1, 2), Set.of(0, 1, 2))).isFalse();
  }

  @Test
  void aChangeNeedsAQuorumOfEachListAndNotOfTheirUnion() {
    var joint = new Membership(List.of(2, 3, 4), List.of(0, 1, 2), 1);
    Set<Integer> all = Set.of(0, 1, 2, 3, 4);

    assertThat(isQuorum(joint, Set.of(2, 3, 4), all)).isFalse();
    assertThat(isQuorum(joint, Set.of(1, 2, 3), all)).isTrue();
  }

  @Test
  void aSuspectThatIsAheadDoesNotRaiseWhatIsReached() {
    long[] matched = {9, 7, 4};

    assertThat(THREE.reachedByQuorum(node -> matched[node], node -> true)).isEqualTo(7);
    assertThat(THREE.reachedByQuorum(node -> matched[node], node -> node != 1)).isEqualTo(4);
  }

  /** Sets of nodes are bit masks here. The damaged replica is a suspect in the later quorum. */
  @Test
  void anyTwoQuorumsShareAnUndamagedReplicaAtEverySizeFromTwoToSeven() {
    for (int size = 2; size <= 7; size++) {
      var members = Membership.of(IntStream.range(0, size).boxed().toList());
      int[] earlier = quorums(members, size, -1);
      for (int damaged = 0; damaged < size; damaged++) {
        for (int later : quorums(members, size, damaged)) {
          int remembering = later & ~(1 << damaged);
          assertThat(IntStream.of(earlier).allMatch(each -> (each & remembering) != 0)).isTrue();
        }
      }
    }
  }

  private static int[] quorums(Membership members, int size, int suspect) {
    return IntStream.range(0, 1 << size)
        .filter(set -> members.isQuorum(node -> (set >> node & 1) == 1, node -> node != suspect))
        .toArray();
  }

  private static boolean isQuorum(Membership members, Set<Integer> agree, Set<Integer> trusted) {
    return members.isQuorum(agree::contains, trusted::contains);
  }
}
