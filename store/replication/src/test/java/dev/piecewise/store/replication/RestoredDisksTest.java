package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.replication.DrivenGroup.Backup;
import dev.piecewise.store.replication.DrivenGroup.Node;
import dev.piecewise.store.replication.checks.RaftPieces;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group is put back to Monday's disks and works on. Then disks of Tuesday turn up, or copies. */
class RestoredDisksTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private record Day(String name) implements Log.Stamped {
    @Override
    public long stamp() {
      return name.hashCode();
    }
  }

  private static final Day MONDAY = new Day("Monday");
  private static final Day TUESDAY = new Day("Tuesday");
  private static final Day WEDNESDAY = new Day("Wednesday");

  private final DrivenGroup group = new DrivenGroup();

  /** Returns Tuesday's disks. With no restart on Tuesday, Monday's were taken while all ran. */
  private List<Backup> goBackToMonday(int restartsOnTuesday) {
    List<Backup> tuesday = goBackToMondayAndIdle(restartsOnTuesday);
    write(WEDNESDAY, 2);
    return tuesday;
  }

  private List<Backup> goBackToMondayAndIdle(int restartsOnTuesday) {
    write(MONDAY, 1);
    List<Backup> monday = backUp();
    for (int restart = 0; restart < restartsOnTuesday; restart++) {
      group.clockMillis++;
      group.restartAll();
    }
    write(TUESDAY, 3);
    List<Backup> tuesday = backUp();
    goBackTo(monday);
    return tuesday;
  }

  @Test
  void anEmptyDiskIsRefilledFromASnapshotWhoseOriginsTheLeaderHasForgotten() {
    write(MONDAY, 64);
    assertThat(group.node(0).status().forgotten()).isPositive();
    for (int restart = 0; restart < 66; restart++) {
      group.restartAll();
    }

    group.node(2).bootEmpty();
    group.run();
    group.node(2).finishCopyAt(64);
    group.run();

    assertThat(group.node(2).status().trusted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aDiskOfTheAbandonedHistoryIsRefilledBesideALeader(int restartsOnTuesday) {
    group.node(2).restore(goBackToMonday(restartsOnTuesday).get(2));
    group.node(2).boot();
    group.run();
    assertAllHoldWednesday();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void itIsOutvotedAfterARestartOfAll(int restartsOnTuesday) {
    group.node(0).restore(goBackToMonday(restartsOnTuesday).getFirst());
    group.restartAll();
    assertAllHoldWednesday();
  }

  /** Clients may have read Monday's values, and other shards may have gone on from them. */
  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "3,false", "0,true", "1,true", "3,true"})
  void itLosesThoughNothingWasWrittenSinceTheRestore(int restartsOnTuesday, boolean allRestart) {
    group.node(0).restore(goBackToMondayAndIdle(restartsOnTuesday).getFirst());
    (allRestart ? ALL : List.of(0)).forEach(id -> group.node(id).boot());
    group.run();
    write(WEDNESDAY, 2);
    assertAllHoldWednesday();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void twoOfThemStopTheGroupAndEraseNothing(int restartsOnTuesday) {
    List<Backup> tuesday = goBackToMonday(restartsOnTuesday);
    List.of(0, 1).forEach(id -> group.node(id).restore(tuesday.get(id)));
    group.restartAll();
    assertThat(group.leader()).isEmpty();
    assertThat(group.node(2).applied).containsExactly(MONDAY, WEDNESDAY, WEDNESDAY);
  }

  @Test
  void soIsOneThatHasForgottenItsEntriesInLaterTerms() {
    write(MONDAY, 1);
    List<Backup> monday = backUp();
    group.restartAll();
    group.restartAll();
    write(TUESDAY, 70);
    Backup tuesday = group.node(2).backUp();
    assertThat(group.node(2).status().baseIndex()).isPositive();
    goBackTo(monday);
    group.node(2).cutOff = true;
    group.leader().orElseThrow().propose(WEDNESDAY, 80);

    group.node(2).restore(tuesday);
    group.node(2).boot();
    group.node(2).cutOff = false;
    group.run();
    assertThat(group.node(2).applied).hasSize(81).doesNotContain(TUESDAY);
  }

  @Test
  void aReplicaThatWasErasedOnTuesdayDoesNotStopARestartOfAll() {
    group.node(0).restore(goBackToMonday(3).getFirst());
    new StoredLog(StoredLog.ANYWHERE, group.node(0)).erase(false, group.node(0));
    group.node(0).restore(new Backup(Map.copyOf(group.node(0).rows), List.of()));
    group.restartAll();
    assertAllHoldWednesday();
  }

  @Test
  void tuesdaysTopologyStopsTheGroupButDoesNotMakeItsLogWin() {
    write(MONDAY, 1);
    List<Backup> monday = backUp();
    group.restartAll();
    Node leader = group.leader().orElseThrow();
    leader.take(new Log.ChangeMembers(leader.leadership, ALL, 5));
    write(TUESDAY, 3);
    Backup tuesday = group.node(2).backUp();
    goBackTo(monday);
    write(WEDNESDAY, 2);

    group.node(2).restore(tuesday);
    group.node(2).boot();
    ALL.forEach(id -> group.node(id).take(new Log.ListedInTopology(5, ALL)));
    long term = group.node(2).status().lastTerm();
    group.run();
    assertThat(group.node(2).status().lastTerm()).as("it has opened no term").isEqualTo(term);
    assertThat(group.node(0).applied).containsExactly(MONDAY, WEDNESDAY, WEDNESDAY);
  }

  private void goBackTo(List<Backup> disks) {
    group.clockMillis++;
    ALL.forEach(id -> group.node(id).restore(disks.get(id)));
    group.restartAll();
  }

  @Test
  void aClockThatWasAheadOnTuesdayDoesNotMakeItWin() {
    write(MONDAY, 1);
    List<Backup> monday = backUp();
    group.clockMillis = 100;
    group.restartAll();
    group.restartAll();
    write(TUESDAY, 3);
    Backup tuesday = group.node(0).backUp();
    group.clockMillis = 1;
    ALL.forEach(id -> group.node(id).restore(monday.get(id)));
    group.restartAll();
    write(WEDNESDAY, 2);

    group.node(0).restore(tuesday);
    group.restartAll();
    assertThat(group.leader()).isEmpty();
    group.node(0).bootEmpty();
    group.run();
    assertAllHoldWednesday();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void noScheduleLetsTheAbandonedLogLead(int restartsOnTuesday, @TempDir Path traces) {
    Backup tuesday = goBackToMonday(restartsOnTuesday).getFirst();
    Piece replicas = RaftPieces.unstarted(RaftPieces.TINY);
    for (int id : ALL) {
      Backup disk = id == 0 ? tuesday : group.node(id).backUp();
      replicas = replicas.startOn(Log.REPLICA.at(id, "0"), disk.rows());
    }
    List<RecoveryPoint> wednesday = group.node(1).status().history().origins();
    Result result =
        Check.named("replication.abandoned-log")
            .of(
                LogPieces.promising(RaftPieces.ownedForAnyClient(replicas))
                    .and(LogPieces.anyClient("0", ALL, new Demand(1, 0, 0))))
            .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
            .invariant(
                "only Wednesday's history is elected",
                view ->
                    view.all(Replica.class).stream()
                        .filter(it -> it.hasStarted() && it.status().elected())
                        .allMatch(it -> it.status().history().origins().containsAll(wednesday)))
            .reachesMark("elected")
            .search(Search.deep(Bounds.standard().timers(10).crashes(1), 500, 300))
            .run(Options.standard().threads(1).traces(traces));
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void oneCopiedDiskCatchesUpButTwoWaitForAnOperator() {
    settleAt(1);
    group.node(0).place = 2;
    group.restartAll();
    assertThat(group.leader()).isPresent();

    group.node(1).place = 2;
    group.restartAll();
    assertThat(group.leader()).as("the first copy is a copy no more").isPresent();

    List.of(0, 1).forEach(id -> group.node(id).place = 3);
    group.restartAll();
    assertThat(group.leader()).isEmpty();
  }

  @Test
  void aLeaderCommitsNothingWithTwoReplacementsWhoseOriginalsMayRun() {
    settleAt(1);
    Node leader = group.leader().orElseThrow();
    for (int id : ALL) {
      if (group.node(id) != leader) {
        group.node(id).place = 2;
        group.node(id).boot();
      }
    }
    leader.propose(TUESDAY, 1);
    group.run();
    assertThat(leader.applied).isEmpty();
  }

  @Test
  void aReplacedProcessThatRestartsCountsAsALostDisk() {
    settleAt(1);
    Backup original = group.node(0).backUp();
    group.node(0).place = 2;
    group.node(0).boot();
    group.run();
    group.node(2).cutOff = true;
    group.leader().orElseThrow().propose(TUESDAY, 1);
    group.leader().orElseThrow().beat(1);
    assertThat(group.node(1).applied).containsExactly(TUESDAY);

    group.node(2).cutOff = false;
    group.node(0).place = 1;
    group.node(0).restore(original);
    group.node(1).restore(new Backup(Map.of(), List.of()));
    group.restartAll();
    assertThat(group.leader()).isEmpty();
  }

  private void settleAt(long place) {
    for (int id : ALL) {
      group.node(id).place = place;
      group.node(id).restore(new Backup(Replication.foundingRows(ALL), List.of()));
    }
    group.restartAll();
  }

  private void write(Day day, int times) {
    group.leader().orElseThrow().propose(day, times);
    group.run();
  }

  private List<Backup> backUp() {
    return ALL.stream().map(id -> group.node(id).backUp()).toList();
  }

  private void assertAllHoldWednesday() {
    write(WEDNESDAY, 1);
    for (int id : ALL) {
      assertThat(group.node(id).applied).containsExactly(MONDAY, WEDNESDAY, WEDNESDAY, WEDNESDAY);
      assertThat(group.node(id).status().trusted()).isTrue();
    }
  }
}
