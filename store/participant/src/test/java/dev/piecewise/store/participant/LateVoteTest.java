package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Shard 0 votes, and its disks go back to before that. Shard 1 is told of the vote only afterwards.
 * Each is led by the node of its number, and shard 2 is a child that has no slots yet.
 */
class LateVoteTest {
  private static final Ref<Shard.Reply> COORDINATOR = Shard.CLIENT.at(9);
  private static final Bytes KEY = Bytes.of("a");
  private static final List<Subtransaction> PARTS =
      List.of(
          Subtransaction.of(new Op.Add(Bytes.of("b"), 1)), Subtransaction.of(new Op.Add(KEY, 1)));
  private static final AttemptId LATE = new AttemptId(0, 0, 1);

  private final Simulation simulation = new Simulation(Pace.STEADY);
  private final List<Participant> leaders = new ArrayList<>();
  private final List<SteadyTable> tables = new ArrayList<>();
  private final Map<Integer, LogDependency> places = new HashMap<>();
  private final List<Log.RollbackCheck> canvasses = new ArrayList<>();

  @BeforeEach
  void commitOneAttempt() {
    ShardMap map = ShardMap.even(List.of(List.of(0, 1, 2), List.of(1, 2, 0)));
    simulation.add(
        (message, _) -> {
          if (message instanceof Shard.Voted(_, _, _, var place)) {
            places.put(place.shard(), place);
          }
        },
        COORDINATOR,
        List.of(Shard.CLIENT, Reconciliation.RECONCILER));
    simulation.add(
        (message, _) -> canvasses.add((Log.RollbackCheck) message),
        Log.REPLICA.at(1, "1"),
        List.of(Log.REPLICA));

    for (int shard = 0; shard < 3; shard++) {
      for (int node = 0; node < 3; node++) {
        Ref<?> address = Shard.at(node, shard);
        var replica =
            new Participant(map, shard, ParticipantSettings.production(Duration.ofHours(1)));
        simulation.add(replica, address, Participant.INTERFACES);
        if (node == shard) {
          leaders.add(replica);
          tables.add(new SteadyTable(Map.of()));

          simulation.add(tables.getLast(), address.as(Table.REPLICA), List.of(Table.REPLICA));
        } else {
          replica.receive(new Table.BecameFollower(shard), simulation.contextOf(address));
        }
      }
    }
    AttemptId first = new AttemptId(0, 0, 0);
    prepare(first, 0, 1);
    decide(first, 0, 1);
    assertThat(leaders).allMatch(it -> it.status().undecided() == 0);
  }

  @Test
  void anOriginIsAskedForOnlyOnce() {
    long questions = simulation.sent(RecoveryPointCheck.Question.class);
    prepare(LATE, 0, 1);
    decide(LATE, 0, 1);

    assertThat(simulation.sent(RecoveryPointCheck.Question.class)).isEqualTo(questions);
    assertBalanceSettlesAt(2);
  }

  @Test
  void aDecisionThatComesAfterTheCanvassIsNotActedOn() {
    voteAndGoBack();
    canvass();
    prepare(LATE, 1);
    decide(LATE, 1);

    assertThat(canvasses).singleElement().matches(it -> it.against().isEmpty());
    assertBalanceSettlesAt(1);
  }

  @Test
  void norIsAStance() {
    voteAndGoBack();
    canvass();
    prepare(LATE, 1);
    var yes =
        new PeerShard.VoteReport(
            LATE, PARTS.getFirst().slot(), PeerShard.VoteKind.YES, places.get(0));
    send(PeerShard.at(1, 1), yes);

    assertBalanceSettlesAt(1);
  }

  @Test
  void norByALeaderThatTheCanvassNeverReached() {
    voteAndGoBack();
    beginNextLeadership(1);
    prepare(LATE, 1);
    decide(LATE, 1);

    assertBalanceSettlesAt(1);
  }

  @Test
  void norAfterARecovery() {
    voteAndGoBack();
    send(
        Shard.at(1, 1).as(Reconciliation.SHARD),
        new Reconciliation.Inspect(1, 0, COORDINATOR.as(Reconciliation.RECONCILER)));
    prepare(LATE, 1);
    decide(LATE, 1);

    assertBalanceSettlesAt(1);
  }

  @Test
  void norOnAnAnswerFromBeforeTheCanvass() {
    var requests = new ArrayList<RecoveryPointCheck.Request>();
    beginNextLeadership(1);
    voteAndGoBack();
    simulation.cutLinks.add(Set.of(0, 1));
    simulation.onlooker =
        (_, message) -> {
          if (message instanceof RecoveryPointCheck.Request request) {
            requests.add(request);
          }
        };
    prepare(LATE, 1);
    decide(LATE, 1);
    canvass();
    send(
        RecoveryPointCheck.at(1, 1),
        new RecoveryPointCheck.Verified(requests.getFirst().name(), List.of(origin(0, 1))));
    simulation.cutLinks.clear();

    assertBalanceSettlesAt(1);
  }

  /** The first vote may have been a decline. The other shard goes by the second. */
  @Test
  void norByTheShardThatHasLostItsVoteAndCastAnother() {
    voteAndGoBack();
    canvass();
    LogDependency lost = places.get(0);
    prepare(LATE, 0, 1);
    send(Shard.at(0, 0), new Shard.Decide(LATE, false, List.of(lost, places.get(1))));

    assertBalanceSettlesAt(2);
    assertThat(simulation.marked("resolved to commit")).isEqualTo(2);
  }

  @Test
  void aDecisionThatIsNotYetLoggedIsAnObjection() {
    prepare(LATE, 1);
    voteAndGoBack();
    tables.get(1).stalled = true;
    decide(LATE, 1);
    canvass();

    assertThat(canvasses).singleElement().matches(it -> it.against().equals(List.of(0)));
  }

  /** Else the questions would grow with the square of an attempt's width. */
  @Test
  void oneQuestionServesAllRequestsBeforeItAndNoLaterOne() {
    var vouched = new ArrayList<Long>();
    simulation.onlooker =
        (_, message) -> {
          if (message instanceof RecoveryPointCheck.Verified) {
            vouched.add(simulation.sent(RecoveryPointCheck.Answer.class));
          }
        };
    long answers = simulation.sent(RecoveryPointCheck.Answer.class);
    var first = List.of(new ShardMap.Owner(0, List.of(0), ShardMap.FOUNDING));

    for (int number = 0; number < 100; number++) {
      var request =
          new RecoveryPointCheck.Request(
              new RecoveryPointCheck.RequestId(0, 0, number),
              first,
              RecoveryPointCheck.at(1, 1),
              Optional.empty());
      simulation.contextOf(Shard.at(1, 1)).send(RecoveryPointCheck.FETCHER.at(1), request);
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(vouched).hasSize(100).startsWith(answers + 1);
    assertThat(vouched.subList(1, 100)).containsOnly(answers + 2);
  }

  @Test
  void aShardThatFailsJustAfterAFirstCommitKeepsNoKeyLockedElsewhere() {
    beginNextLeadership(1);
    prepare(LATE, 0, 1);
    simulation.cutLinks.addAll(List.of(Set.of(0, 1), Set.of(0, 2)));
    decide(LATE, 1);

    assertThat(leaders.get(1).status().undecided()).isZero();
  }

  @Test
  void forWhichAVoteWaitsButNotForLong() {
    beginNextLeadership(1);
    simulation.cutLinks.addAll(List.of(Set.of(0, 1), Set.of(0, 2)));
    places.clear();
    prepare(LATE, 1);
    assertThat(places).isEmpty();

    simulation.runFor(Duration.ofMillis(250));
    assertThat(places).containsKey(1);
  }

  /** B387. Until then, a read would go before an attempt that its model has committed. */
  @Test
  void aReportThatHasToWaitEndsTheDelayOfItsOwnVote() {
    beginNextLeadership(1);
    simulation.cutLinks.addAll(List.of(Set.of(0, 1), Set.of(0, 2)));
    prepare(LATE, 0, 1);
    long votes = simulation.sent(Shard.Voted.class);

    send(
        PeerShard.at(1, 1),
        new PeerShard.VoteReport(
            LATE, PARTS.getFirst().slot(), PeerShard.VoteKind.YES, places.get(0)));
    assertThat(leaders.get(1).status().undecided()).isOne();
    assertThat(simulation.sent(Shard.Voted.class)).isEqualTo(votes + 1);
  }

  @Test
  void theQuestionGoesRoundACutLink() {
    beginNextLeadership(1);
    simulation.cutLinks.add(Set.of(0, 1));
    prepare(LATE, 0, 1);
    decide(LATE, 0, 1);

    assertBalanceSettlesAt(2);
    assertThat(simulation.sent(PeerShard.QueryVote.class)).as("questions about votes").isZero();
  }

  @Test
  void aChildTakesNoSlotsThatItsParentHasGotBack() {
    voteAndGoBack();
    send(SplitTransfer.at(2, 2), lastChunk(places.get(0)));
    assertThat(leaders.get(2).awaitsSlots()).isTrue();

    send(SplitTransfer.at(2, 2), lastChunk(origin(0, 2)));
    assertThat(leaders.get(2).servedSlots()).isPresent();
  }

  private static SplitTransfer.SplitChunk lastChunk(LogDependency position) {
    var deed =
        new Disk.Put(RowKeys.OWNERSHIP, ShardRow.OwnershipRecord.to(new SlotRange(4_096, 8_191)));
    return new SplitTransfer.SplitChunk(
        new SplitTransfer.ChunkId(1, 1, 0, 1),
        List.of(deed),
        true,
        SplitTransfer.at(0, 0),
        List.of(position));
  }

  private void voteAndGoBack() {
    SteadyTable table = tables.getFirst();
    var snapshot = Map.copyOf(table.rows);
    prepare(LATE, 0);
    table.rows.clear();
    table.rows.putAll(snapshot);
    table.recoveryPoint = 2;
    beginNextLeadership(0);
  }

  private void canvass() {
    var end = new LogExtent(places.get(0).after(-1), List.of(), 0);
    send(RecoveryPointCheck.at(1, 1), new RecoveryPointCheck.Invalidate(List.of(end), 0, 1));
  }

  private void beginNextLeadership(int shard) {
    tables
        .get(shard)
        .beginNextLeadership(simulation.contextOf(Shard.at(shard, shard).as(Table.REPLICA)));
    simulation.runFor(Duration.ofMillis(30));
  }

  private void prepare(AttemptId attemptId, int... shards) {
    List<Integer> slots = PARTS.stream().map(Subtransaction::slot).toList();
    for (int shard : shards) {
      send(
          Shard.at(shard, shard),
          new Shard.Prepare(
              attemptId, new TransactionAge(0, 0), slots, PARTS.get(shard), COORDINATOR));
    }
  }

  private void decide(AttemptId attemptId, int... shards) {
    var dependencies = List.of(places.get(0), places.get(1));
    for (int shard : shards) {
      send(Shard.at(shard, shard), new Shard.Decide(attemptId, true, dependencies));
    }
  }

  private <M> void send(Ref<M> to, M message) {
    simulation.contextOf(COORDINATOR).send(to, message);
    simulation.runFor(Duration.ofMillis(35));
  }

  private void assertBalanceSettlesAt(int balance) {
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(leaders).allMatch(it -> it.status().undecided() == 0);
    var row = (ShardRow.Data) tables.get(1).rows.get(RowKeys.data(KEY));
    assertThat(row.cell().value()).contains(Bytes.of(Integer.toString(balance)));
  }

  private static LogDependency origin(int shard, long name) {
    return new LogDependency(shard, 1, name, 0, 0);
  }
}
