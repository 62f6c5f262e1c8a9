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

  private record Commit(List<LogDependency> cited) implements Log.HasDependencies {}

  private final DrivenGroup voter = new DrivenGroup();
  private final DrivenGroup citer = new DrivenGroup();
  private List<Backup> beforeTheVote;

  @BeforeEach
  void commitAcrossBoth() {
    citer.cited = voter;
    write(voter, "earlier", 1);
    beforeTheVote = backUp(voter);
    voter.node(2).cutOff = true;
    voter.node(0).propose("vote", 1);
    write(citer, new Commit(List.of(voter.node(0).begun.after(2))), 1);
  }

  @Test
  void aPowerCutNeedsOnlyOneReplicaThatHoldsTheVote() {
    ALL.forEach(id -> voter.node(id).boot());
    voter.node(0).cutOff = true;
    citer.restartAll();
    assertThat(citer.leader()).isPresent();
  }

  @Test
  void laterRestartsAndOneOldDiskStopNothing() {
    voter.node(2).cutOff = false;
    voter.node(0).restore(beforeTheVote.getFirst());
    voter.restartAll();
    write(voter, "later", 3);
    voter.restartAll();
    citer.restartAll();
    assertThat(citer.leader()).isPresent();
  }

  @Test
  void aLogDoesNotGoOnIfTheVoteIsLost() {
    putTheVoterBack();
    citer.restartAll();
    assertThat(citer.leader()).isEmpty();
    assertThat(citer.node(0).status().uncorroborated()).isNotEmpty();
  }

  @Test
  void aReplicaAsksOnceHoweverLongItWaits() {
    putTheVoterBack();

    citer.restartAll();

    assertThat(citer.node(0).askings).isOne();
  }

  @Test
  void norUnderACandidateThatNeedsNoVoteOfItsOwn() {
    citer.node(0).take(new Log.ChangeMembers(citer.node(0).reign, List.of(1, 2), 1));
    // A newcomer that is still learning may have the longest log, and is not named in it.
    Backup synced = citer.node(1).backUp();
    citer.node(2).cutOff = true;
    citer.node(1).propose("unsynced", 1);
    citer.node(0).restore(citer.node(1).backUp());
    citer.node(1).restore(synced);
    citer.node(2).cutOff = false;
    long term = citer.node(1).status().term();
    putTheVoterBack();

    ALL.forEach(id -> citer.node(id).boot());
    citer.node(0).fire(ReplicaTimer.Plain.TIMEOUT);

    assertThat(ALL).allMatch(id -> citer.node(id).status().term() == term);
  }

  @Test
  void norIfOtherCommandsHaveSinceTakenItsPosition() {
    putTheVoterBack();
    write(voter, "other", 3);
    citer.restartAll();
    assertThat(citer.leader()).isEmpty();
  }

  @Test
  void aReplicaThatWasRefilledCitesWhatItsLeaderHasForgotten() {
    write(citer, "later", 63);
    assertThat(citer.node(0).status().forgotten()).isPositive();
    citer.node(1).bootEmpty();
    citer.run();
    citer.node(1).finishCopyAt(64);
    citer.run();
    putTheVoterBack();
    ALL.forEach(id -> citer.node(id).boot());
    assertThat(ALL).allMatch(id -> !citer.node(id).status().uncorroborated().isEmpty());
  }

  @Test
  void aGroupThatKeptRunningIsNotHeldToItsCitations() {
    putTheVoterBack();
    citer.node(0).boot();
    citer.run();
    assertThat(citer.leader()).isPresent();
  }

  @Test
  void aCitationOfAnAbandonedHistoryGoesWithItsEntry() {
    List<Backup> monday = backUp(citer);
    citer.node(1).cutOff = true;
    citer.node(2).cutOff = true;
    citer.node(0).propose(new Commit(List.of(voter.node(0).begun.after(100))), 1);
    Backup tuesday = citer.node(0).backUp();
    for (int id : ALL) {
      citer.node(id).cutOff = false;
      citer.node(id).restore(monday.get(id));
    }
    citer.restartAll();
    citer.node(0).restore(tuesday);
    citer.node(0).boot();
    citer.run();
    citer.restartAll();
    assertThat(citer.leader()).isPresent();
  }

  @Test
  void aLogDoesNotGoOnWithoutAVoteThatARunningGroupCites() {
    voter.citing = citer;
    putTheVoterBack();
    assertThat(voter.leader()).isEmpty();
    assertThat(voter.node(0).status().uncorroborated()).containsExactly(0);
  }

  @Test
  void norUnderALaggingReplicaThatKeptRunning() {
    voter.citing = citer;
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
  void norFromBeforeTheOriginThatItCites() {
    voter.citing = citer;
    voter.node(2).cutOff = false;
    voter.restartAll();
    write(citer, new Commit(List.of(voter.leader().orElseThrow().begun)), 1);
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

    voter.citing = other;
    ALL.forEach(id -> voter.node(id).restore(abandoned.get(id)));
    voter.restartAll();

    assertThat(voter.leader()).isEmpty();
  }

  @Test
  void aRunningGroupDoesNotObjectToRestartsOrToOneOldDisk() {
    voter.citing = citer;
    voter.node(2).cutOff = false;
    voter.node(0).restore(beforeTheVote.getFirst());
    voter.restartAll();
    voter.restartAll();
    assertThat(voter.leader()).isPresent();
  }

  /** Its fellows' disks have gone back with the voter's, so nobody else knows of the commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatKeptRunningBesideRestartedOnesIsHeldToItsCitations(boolean stillLeads) {
    putTheVoterBack();
    List.of(1, 2).forEach(id -> citer.node(id).boot());
    if (!stillLeads) {
      citer.node(0).cutOff = true;
      citer.node(0).beat(20);
      citer.node(0).cutOff = false;
    }

    citer.run();

    assertThat(citer.leader()).isEmpty();
    assertThat(citer.node(0).status().uncorroborated()).isNotEmpty();
  }

  /** B432. It is cut off as it wins, so it has yet to be cleared when its voters restart. */
  @Test
  void soIsALeaderThatIsStillASuspect() {
    DrivenGroup.Node leader = citer.node(0);
    List<DrivenGroup.Node> others = List.of(citer.node(1), citer.node(2));
    others.forEach(DrivenGroup.Node::hangDisk);
    leader.boot();
    citer.settle();
    leader.askToCorroborate();
    var votes = new ArrayList<Runnable>();
    citer.delayed = votes;
    leader.cutOff = true;
    others.forEach(DrivenGroup.Node::releaseDisk);
    citer.delayed = null;
    votes.forEach(Runnable::run);
    citer.settle();
    assertThat(leader.status()).matches(it -> it.elected() && !it.trusted());

    putTheVoterBack();
    others.forEach(DrivenGroup.Node::boot);
    leader.cutOff = false;
    citer.run();

    assertThat(citer.leader()).isEmpty();
  }

  @Test
  void whatWasCorroboratedBeforeALongWaitIsAskedAgain() {
    citer.node(2).cutOff = true;
    citer.restartAll();
    putTheVoterBack();
    citer.node(2).cutOff = false;
    citer.node(2).boot();
    citer.node(0).fire(ReplicaTimer.Plain.TIMEOUT);

    assertThat(citer.leader()).isEmpty();
  }

  @Test
  void soIsWhatWasCorroboratedWhileTheCanvassWaited() {
    citer.stalledCanvasses = new ArrayList<>();
    citer.restartAll();
    putTheVoterBack();
    citer.stalledCanvasses.forEach(Runnable::run);
    citer.run();

    assertThat(citer.leader()).isEmpty();
  }

  @Test
  void andWhatWasCorroboratedAfterItIfTheVotersCanvassShowsTheLoss() {
    voter.citing = citer;
    citer.stalledCanvasses = new ArrayList<>();
    citer.restartAll();
    ALL.forEach(id -> citer.node(id).cutOff = true);
    citer.stalledCanvasses.forEach(Runnable::run);
    citer.run();
    putTheVoterBack();
    ALL.forEach(id -> citer.node(id).cutOff = false);
    citer.run();

    assertThat(citer.leader()).isEmpty();
  }

  @Test
  void aStartFindsDependenciesBeforeAndAfterACheckpoint() {
    var disk = new DrivenGroup().node(0);
    var log = new StoredLog(StoredLog.ANYWHERE, disk);
    for (int shard = 10; shard < 20; shard++) {
      log.appendAfter(log.lastIndex(), List.of(dependingOn(shard)), disk);

      assertThat(new StoredLog(StoredLog.ANYWHERE, disk).cited())
          .hasSize(shard - 9)
          .isEqualTo(log.cited());
    }
  }

  @Test
  void aCheckpointDoesNotOutliveTheEntriesThatItCovers() {
    var disk = new DrivenGroup().node(0);
    var log = new StoredLog(StoredLog.ANYWHERE, disk);
    long start = log.lastIndex();
    log.appendAfter(start, List.of(dependingOn(10), dependingOn(11), dependingOn(12)), disk);
    log.appendAfter(start + 2, List.of(dependingOn(13)), disk);

    assertThat(new StoredLog(StoredLog.ANYWHERE, disk).cited())
        .map(LogDependency::shard)
        .containsExactly(10, 11, 13);
  }

  /** Three of these are worth a checkpoint. */
  private static RaftEntry dependingOn(int shard) {
    record Large(List<LogDependency> cited, int sizeBytes)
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
