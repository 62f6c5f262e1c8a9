package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** B287. A member whose disk hangs counts as absent. */
class HungDiskTest {
  private final DrivenGroup group = new DrivenGroup();

  /** Node 0 leads. An idle log has no sync of its own that could be seen to stall. */
  @ParameterizedTest
  @CsvSource({"2,1", "2,0", "0,1", "0,0"})
  void itLosesItsVoteSoThatAnotherMayRestart(int hung, int writes) {
    group.node(hung).hangDisk();
    group.node(0).propose("before", writes);
    passHalfAMinute();

    group.node(1).boot();
    group.run();
    assertThat(group.leader()).isPresent();
    group.leader().orElseThrow().propose("after", 1);
    group.run();
    assertThat(group.node(1).applied).hasSize(writes + 1).endsWith("after");

    group.node(hung).releaseDisk();
    passHalfAMinute();
    assertThat(group.node(1).status().members().voters()).containsExactly(0, 1, 2);
    assertThat(group.node(hung).applied).isEqualTo(group.node(1).applied);
  }

  @Test
  void aLeaderStaysIfTheOthersCouldElectNobodyWithoutIt() {
    group.node(2).cutOff = true;
    group.node(0).suspect(2);
    group.node(0).hangDisk();

    group.node(0).beat(5);

    assertThat(group.leader()).contains(group.node(0));
  }

  /** The directory repeats its order to the next leader. */
  @ParameterizedTest
  @CsvSource({"0,2,1", "2,1,0"})
  void aLeaderThatHangsInAChangeOfMembersIsReplaced(int first, int second, int third) {
    List<Integer> wanted = List.of(first, second, third);
    group.node(0).hangDisk();
    group.node(0).take(new Log.ChangeMembers(group.node(0).leadership, wanted, 1));
    passHalfAMinute();
    DrivenGroup.Node deputy = group.leader().orElseThrow();
    deputy.take(new Log.ChangeMembers(deputy.leadership, wanted, 1));

    group.node(1).boot();
    group.run();
    group.leader().orElseThrow().propose("after", 1);
    group.run();

    assertThat(group.node(1).applied).containsExactly("after");
    assertThat(group.node(1).status().members().assigned()).isEqualTo(wanted);
  }

  /** The change needs the leader's own disk, and a joint mark could not be taken back. */
  @Test
  void aHungLeaderBeginsNoChangeThatNeedsItsDisk() {
    group.node(0).hangDisk();
    group.node(0).take(new Log.ChangeMembers(group.node(0).leadership, List.of(0, 1), 1));
    passHalfAMinute();

    group.leader().orElseThrow().propose("after", 1);
    group.run();

    assertThat(group.node(1).applied).containsExactly("after");
  }

  @Test
  void theTimeForWhichALeaderLacksItsLeaseDoesNotCountTowardsADemotion() {
    group.node(2).cutOff = true;
    group.node(0).suspect(2);
    group.node(0).lacksLease = true;
    passHalfAMinute();
    assertThat(group.node(0).status().members().voters()).containsExactly(0, 1, 2);

    group.node(0).lacksLease = false;
    passHalfAMinute();
    assertThat(group.node(0).status().members().voters()).containsExactly(0, 1);
  }

  @Test
  void aHungLeaderDemotesNobodySoThatTheOtherTwoCanGoOn() {
    group.node(2).cutOff = true;
    group.node(0).suspect(2);
    group.node(0).hangDisk();
    passHalfAMinute();

    group.node(2).cutOff = false;
    passHalfAMinute();
    group.leader().orElseThrow().propose("after", 1);
    group.run();

    assertThat(group.node(2).applied).containsExactly("after");
  }

  /** B409. */
  @Test
  void hungFollowersStillConfirmReads() {
    group.node(1).hangDisk();
    group.node(2).hangDisk();
    passHalfAMinute();

    group.node(0).take(new Log.ConfirmLeadership(group.node(0).leadership, 1));

    assertThat(group.node(0).confirmed).isEqualTo(1);
  }

  /**
   * B409. Each disk counts as hung from the third second of each sync, and they are out of step.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 12, 20, 28})
  void aLeaderStaysWhileAllDisksAreAsSlow(int beatsPerSync) {
    for (int beat = 0; beat < 200; beat++) {
      for (int id = 0; id < 3; id++) {
        int phase = (beat + 2 * id) % beatsPerSync;
        if (phase == 6) {
          group.node(id).hangDisk();
        } else if (phase == 0 && group.node(id).isDiskHung()) {
          group.node(id).releaseDisk();
        }
      }
      group.node(0).beat(1);
      assertThat(group.leader()).as("at beat %d", beat).contains(group.node(0));
    }
  }

  private void passHalfAMinute() {
    for (int run = 0; run < 6; run++) {
      group.run();
    }
  }
}
