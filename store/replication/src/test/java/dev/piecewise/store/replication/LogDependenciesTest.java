package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.replication.DrivenGroup.Backup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group commits what another has voted for. Then their disks go back to different moments. */
class LogDependenciesTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private record Commit(List<LogDependency> dependencies) implements Log.HasDependencies {}

  private final DrivenGroup voter = new DrivenGroup();
  private final DrivenGroup dependent = new DrivenGroup();
  private List<Backup> beforeTheVote;

  @BeforeEach
  void commitAcrossBoth() {
    dependent.dependency = voter;
    write(voter, "earlier", 1);
    beforeTheVote = backUp(voter);
    voter.node(2).cutOff = true;
    voter.node(0).propose("vote", 1);
    write(dependent, new Commit(List.of(voter.node(0).begun.after(2))), 1);
  }

  @Test
  void aPowerCutNeedsOnlyOneReplicaThatHoldsTheVote() {
    ALL.forEach(id -> voter.node(id).boot());
    voter.node(0).cutOff = true;
    dependent.restartAll();
    assertThat(dependent.leader()).isPresent();
  }

  @Test
  void laterRestartsAndOneOldDiskStopNothing() {
    voter.node(2).cutOff = false;
    voter.node(0).restore(beforeTheVote.getFirst());
    voter.restartAll();
    write(voter, "later", 3);
    voter.restartAll();
    dependent.restartAll();
    assertThat(dependent.leader()).isPresent();
  }

  @Test
  void aLogDoesNotGoOnIfTheVoteIsLost() {
    putTheVoterBack();
    dependent.restartAll();
    assertThat(dependent.leader()).isEmpty();
    assertThat(dependent.node(0).status().uncorroborated()).isNotEmpty();
  }

  @Test
  void aReplicaAsksOnceHoweverLongItWaits() {
    putTheVoterBack();

    dependent.restartAll();

    assertThat(dependent.node(0).askings).isOne();
  }

  @Test
  void norUnderACandidateThatNeedsNoVoteOfItsOwn() {
    dependent.node(0).take(new Log.ChangeMembers(dependent.node(0).leadership, List.of(1, 2), 1));
    // A newcomer that is still learning may have the longest log, and is not named in it.
    Backup synced = dependent.node(1).backUp();
    dependent.node(2).cutOff = true;
    dependent.node(1).propose("unsynced", 1);
    dependent.node(0).restore(dependent.node(1).backUp());
    dependent.node(1).restore(synced);
    dependent.node(2).cutOff = false;
    long term = dependent.node(1).status().term();
    putTheVoterBack();

    ALL.forEach(id -> dependent.node(id).boot());
    dependent.node(0).fire(ReplicaTimer.Plain.TIMEOUT);

    assertThat(ALL).allMatch(id -> dependent.node(id).status().term() == term);
  }

  @Test
  void norIfOtherCommandsHaveSinceTakenItsPosition() {
    putTheVoterBack();
    write(voter, "other", 3);
    dependent.restartAll();
    assertThat(dependent.leader()).isEmpty();
  }

  @Test
  void aReplicaThatWasRefilledDependsOnWhatItsLeaderHasForgotten() {
    write(dependent, "later", 63);
    assertThat(dependent.node(0).status().forgotten()).isPositive();
    dependent.node(1).bootEmpty();
    dependent.run();
    dependent.node(1).finishCopyAt(64);
    dependent.run();
    putTheVoterBack();
    ALL.forEach(id -> dependent.node(id).boot());
    assertThat(ALL).allMatch(id -> !dependent.node(id).status().uncorroborated().isEmpty());
  }

  @Test
  void aGroupThatKeptRunningIsNotHeldToItsDependencies() {
    putTheVoterBack();
    dependent.node(0).boot();
    dependent.run();
    assertThat(dependent.leader()).isPresent();
  }

  @Test
  void aDependencyOfAnAbandonedHistoryGoesWithItsEntry() {
    List<Backup> monday = backUp(dependent);
    dependent.node(1).cutOff = true;
    dependent.node(2).cutOff = true;
    dependent.node(0).propose(new Commit(List.of(voter.node(0).begun.after(100))), 1);
    Backup tuesday = dependent.node(0).backUp();
    for (int id : ALL) {
      dependent.node(id).cutOff = false;
      dependent.node(id).restore(monday.get(id));
    }
    dependent.restartAll();
    dependent.node(0).restore(tuesday);
    dependent.node(0).boot();
    dependent.run();
    dependent.restartAll();
    assertThat(dependent.leader()).isPresent();
  }

  @Test
  void aLogDoesNotGoOnWithoutAVoteThatARunningGroupDependsOn() {
    voter.dependent = dependent;
    putTheVoterBack();
    assertThat(voter.leader()).isEmpty();
    assertThat(voter.node(0).status().uncorroborated()).containsExactly(0);
  }

  @Test
  void norUnderALaggingReplicaThatKeptRunning() {
    voter.dependent = dependent;
    for (int id : List.of(0, 1)) {
      voter.node(id).restore(beforeTheVote.get(id));
      voter.node(id).boot();
    }
    voter.node(2).cutOff = false;
    voter.node(2).fire(ReplicaTimer.Plain.TIMEOUT);
    voter.run();
    assertThat(voter.leader()).isEmpty();
  }

  @Test
  void norFromBeforeTheOriginThatItDependsOn() {
    voter.dependent = dependent;
    voter.node(2).cutOff = false;
    voter.restartAll();
    write(dependent, new Commit(List.of(voter.leader().orElseThrow().begun)), 1);
    putTheVoterBack();
    assertThat(voter.leader()).isEmpty();
  }

  @Test
  void norFromAnAbandonedHistoryThatHadComeFurther() {
    write(voter, "more", 20);
    voter.node(2).cutOff = false;
    voter.restartAll();
    List<Backup> abandoned = backUp(voter);
    putTheVoterBack();
    var other = new DrivenGroup();
    write(other, new Commit(List.of(voter.leader().orElseThrow().begun)), 1);

    voter.dependent = other;
    ALL.forEach(id -> voter.node(id).restore(abandoned.get(id)));
    voter.restartAll();

    assertThat(voter.leader()).isEmpty();
  }

  @Test
  void aRunningGroupDoesNotObjectToRestartsOrToOneOldDisk() {
    voter.dependent = dependent;
    voter.node(2).cutOff = false;
    voter.node(0).restore(beforeTheVote.getFirst());
    voter.restartAll();
    voter.restartAll();
    assertThat(voter.leader()).isPresent();
  }

  /** Its peers' disks have gone back with the voter's, so nobody else knows of the commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatKeptRunningBesideRestartedOnesIsHeldToItsDependencies(boolean stillLeads) {
    putTheVoterBack();
    List.of(1, 2).forEach(id -> dependent.node(id).boot());
    if (!stillLeads) {
      dependent.node(0).cutOff = true;
      dependent.node(0).beat(20);
      dependent.node(0).cutOff = false;
    }

    dependent.run();

    assertThat(dependent.leader()).isEmpty();
    assertThat(dependent.node(0).status().uncorroborated()).isNotEmpty();
  }

  /** B432. It is cut off as it wins, so it has yet to be cleared when its voters restart. */
  @Test
  void soIsALeaderThatIsStillASuspect() {
    DrivenGroup.Node leader = dependent.node(0);
    List<DrivenGroup.Node> others = List.of(dependent.node(1), dependent.node(2));
    others.forEach(DrivenGroup.Node::hangDisk);
    leader.boot();
    dependent.settle();
    leader.askToCorroborate();
    var votes = new ArrayList<Runnable>();
    dependent.delayed = votes;
    leader.cutOff = true;
    others.forEach(DrivenGroup.Node::releaseDisk);
    dependent.delayed = null;
    votes.forEach(Runnable::run);
    dependent.settle();
    assertThat(leader.status()).matches(it -> it.elected() && !it.trusted());

    putTheVoterBack();
    others.forEach(DrivenGroup.Node::boot);
    leader.cutOff = false;
    dependent.run();

    assertThat(dependent.leader()).isEmpty();
  }

  @Test
  void whatWasCorroboratedBeforeALongWaitIsAskedAgain() {
    dependent.node(2).cutOff = true;
    dependent.restartAll();
    putTheVoterBack();
    dependent.node(2).cutOff = false;
    dependent.node(2).boot();
    dependent.node(0).fire(ReplicaTimer.Plain.TIMEOUT);

    assertThat(dependent.leader()).isEmpty();
  }

  @Test
  void soIsWhatWasCorroboratedWhileTheCanvassWaited() {
    dependent.stalledCanvasses = new ArrayList<>();
    dependent.restartAll();
    putTheVoterBack();
    dependent.stalledCanvasses.forEach(Runnable::run);
    dependent.run();

    assertThat(dependent.leader()).isEmpty();
  }

  @Test
  void andWhatWasCorroboratedAfterItIfTheVotersCanvassShowsTheLoss() {
    voter.dependent = dependent;
    dependent.stalledCanvasses = new ArrayList<>();
    dependent.restartAll();
    ALL.forEach(id -> dependent.node(id).cutOff = true);
    dependent.stalledCanvasses.forEach(Runnable::run);
    dependent.run();
    putTheVoterBack();
    ALL.forEach(id -> dependent.node(id).cutOff = false);
    dependent.run();

    assertThat(dependent.leader()).isEmpty();
  }

  @Test
  void aStartFindsDependenciesBeforeAndAfterACheckpoint() {
    var disk = new DrivenGroup().node(0);
    var log = new StoredLog(StoredLog.ANYWHERE, disk);
    for (int shard = 10; shard < 20; shard++) {
      log.appendAfter(log.lastIndex(), List.of(dependingOn(shard)), disk);

      assertThat(new StoredLog(StoredLog.ANYWHERE, disk).dependencies())
          .hasSize(shard - 9)
          .isEqualTo(log.dependencies());
    }
  }

  @Test
  void aCheckpointDoesNotOutliveTheEntriesThatItCovers() {
    var disk = new DrivenGroup().node(0);
    var log = new StoredLog(StoredLog.ANYWHERE, disk);
    long start = log.lastIndex();
    log.appendAfter(start, List.of(dependingOn(10), dependingOn(11), dependingOn(12)), disk);
    log.appendAfter(start + 2, List.of(dependingOn(13)), disk);

    assertThat(new StoredLog(StoredLog.ANYWHERE, disk).dependencies())
        .map(LogDependency::shard)
        .containsExactly(10, 11, 13);
  }

  /** Three of these are worth a checkpoint. */
  private static RaftEntry dependingOn(int shard) {
    record Large(List<LogDependency> dependencies, int sizeBytes)
        implements Log.HasDependencies, Log.Sized {}
    return new RaftEntry.Command(new Large(List.of(LogDependency.startOf(shard)), 400 << 10));
  }

  private void putTheVoterBack() {
    voter.node(2).cutOff = false;
    ALL.forEach(id -> voter.node(id).restore(beforeTheVote.get(id)));
    voter.restartAll();
  }

  private static void write(DrivenGroup group, Object command, int times) {
    group.leader().orElseThrow().propose(command, times);
    group.run();
  }

  private static List<Backup> backUp(DrivenGroup group) {
    return ALL.stream().map(id -> group.node(id).backUp()).toList();
  }
}
