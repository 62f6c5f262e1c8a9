package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read of 96 shards, whose coordinator is too far behind to send its decision. */
class WideAttemptTest {
  private static final int SHARDS = 96;
  private static final int QUESTIONS = SHARDS * (SHARDS - 1);

  private final List<Shard.Decide> decisions = new ArrayList<>();
  private SimulatedStore store;
  private Simulation simulation;
  private List<Subtransaction> parts;

  WideAttemptTest() {
    useShards(SHARDS);
  }

  private void useShards(int shards) {
    store =
        new SimulatedStore(shards, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
    simulation = store.simulation;
    simulation.onlooker =
        (_, message) -> {
          if (message instanceof Shard.Decide decision) {
            decisions.add(decision);
          }
        };
    parts =
        store.cut(
            Optional.empty(),
            IntStream.range(0, 2_000).<Op>mapToObj(it -> new Op.Get(Bytes.of("k" + it))).toList());
    assertThat(parts).hasSize(shards);
  }

  @Test
  void onePartAsksAndTellsTheOthers() {
    prepare();
    simulation.runFor(Duration.ofMillis(750));
    assertThat(simulation.sent(PeerShard.QueryVote.class)).isZero();

    simulation.runFor(Duration.ofMillis(100));
    assertResolvedOnce(1);
  }

  /** B338. Only small clusters watch their coordinators. */
  @Test
  void theyDoSoAtOnceIfTheCoordinatorIsSuspected() {
    useShards(24);
    simulation.suspected.add(SimulatedStore.SELF.node());
    for (int number = 0; number < 10; number++) {
      prepare(new AttemptId(0, 0, number));
    }
    simulation.runFor(Duration.ofMillis(100));
    assertResolvedOnce(10);
  }

  @Test
  void aBackupCoordinatorsOwnDeclineAbortsTheAttempt() {
    var attempt = new AttemptId(0, 0, 0);
    List<Integer> slots = parts.stream().map(Subtransaction::slot).toList();
    var ops = new ArrayList<Op>();
    for (Subtransaction part : parts) {
      boolean isFirst =
          BackupCoordinator.of(attempt, slots, part.slot())
              .filter(it -> it.rank() == 0)
              .isPresent();
      ops.add(new Op.Add(part.ops().getFirst().key(), isFirst ? -1 : 1, 0));
    }
    prepare(attempt, store.cut(Optional.empty(), ops));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(decisions).hasSize(3 * (SHARDS - 1)).noneMatch(Shard.Decide::commit);
  }

  /** B423. Its own vote is held back for a read, which waits for an older attempt. */
  @Test
  void noReadGoesBeforeACommitThatABackupHasAnnouncedAndHasNoRoomFor() {
    useShards(24);
    simulation.suspected.add(SimulatedStore.SELF.node());
    var older = new AttemptId(0, 1, 0);
    var wide = new AttemptId(0, 1, 1);
    Subtransaction unreachable = parts.removeLast();
    List<Integer> slots = parts.stream().map(Subtransaction::slot).toList();
    Bytes key =
        parts.stream()
            .filter(
                it ->
                    BackupCoordinator.of(wide, slots, it.slot())
                        .filter(backup -> backup.rank() == 0)
                        .isPresent())
            .findAny()
            .orElseThrow()
            .ops()
            .getFirst()
            .key();
    int backup = store.shardOf(key);
    var credit = new Op.Add(key, 1);
    var large = new Op.SetRange(Bytes.of("{" + key.utf8() + "}large"), 100_000, Bytes.of("x"));
    parts.replaceAll(
        it -> it.ops().getFirst().key().equals(key) ? Subtransaction.of(credit, large) : it);
    prepare(older, List.of(Subtransaction.of(credit), unreachable));
    simulation.runFor(Duration.ofMillis(8));
    simulation.cutLinks.add(Set.of(backup, store.shardOf(unreachable.ops().getFirst().key())));
    Subtransaction get = Subtransaction.of(new Op.Get(key));
    store.read(get, _ -> {});
    simulation.runFor(Duration.ofMillis(5));
    simulation.expansionPoolBytes = 0;
    prepare(wide);
    simulation.runFor(Duration.ofMillis(20));
    assertThat(decisions).isNotEmpty().allMatch(Shard.Decide::commit);

    var meanwhile = new ArrayList<Vote>();
    store.read(get, meanwhile::addAll);
    simulation.runFor(Duration.ofMillis(5));
    simulation
        .contextOf(SimulatedStore.SELF)
        .send(Shard.at(backup, backup), new Shard.Decide(older, false, List.of()));
    simulation.runFor(Duration.ofMillis(5));
    simulation.expansionPoolBytes = Long.MAX_VALUE;
    simulation.runFor(Duration.ofMillis(100));
    var afterwards = new ArrayList<Vote>();
    store.read(get, afterwards::addAll);
    simulation.runFor(Duration.ofMillis(100));

    assertThat(meanwhile).isNotEmpty().isEqualTo(afterwards);
  }

  /** A part that had not been told would ask in the end. Each question goes to three replicas. */
  private void assertResolvedOnce(int attempts) {
    assertThat(simulation.marked("resolved to commit")).isEqualTo(attempts);
    assertThat(decisions).hasSize(attempts * 3 * (parts.size() - 1)).allMatch(Shard.Decide::commit);
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(simulation.sent(PeerShard.QueryVote.class))
        .isEqualTo(attempts * 3L * (parts.size() - 1));
  }

  @Test
  void theyAreSlowToRepeatManyQuestions() {
    for (int node = 0; node < SHARDS; node++) {
      for (int other = 0; other < node; other++) {
        simulation.cutLinks.add(Set.of(node, other));
      }
    }
    prepare();
    var firstMicros = new HashMap<Ref<?>, Long>();
    var earlyQuestions = new AtomicInteger();
    simulation.onlooker =
        (_, message) -> {
          long now = simulation.nowMicros();
          if (message instanceof PeerShard.QueryVote it
              && now <= firstMicros.computeIfAbsent(it.asker(), _ -> now) + 210_000) {
            earlyQuestions.incrementAndGet();
          }
        };
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(firstMicros).as("the backup coordinators").hasSizeLessThanOrEqualTo(8);

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(earlyQuestions).hasValue(3 * QUESTIONS);
    simulation.cutLinks.clear();
    simulation.runFor(Duration.ofSeconds(6));
    long asked = simulation.sent(PeerShard.QueryVote.class);
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(simulation.sent(PeerShard.QueryVote.class)).isEqualTo(asked);
  }

  @Test
  void newLeadersAskAboutOneWideAttemptAtATime() {
    leaveFiveToNewLeaders(true);

    assertThat(simulation.sent(PeerShard.QueryVote.class)).isEqualTo(3 * QUESTIONS);
    simulation.cutLinks.clear();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(simulation.marked("resolved to commit")).isEqualTo(5 * SHARDS);
  }

  @Test
  void andAboutTheNextAsSoonAsThatIsDecided() {
    var askedAbout = new HashMap<Ref<?>, Set<AttemptId>>();
    simulation.onlooker =
        (shard, message) -> {
          if (message instanceof PeerShard.QueryVote question
              && askedAbout.computeIfAbsent(shard, _ -> new HashSet<>()).add(question.attempt())) {
            assertThat(simulation.markedBy(shard, "resolved to commit"))
                .as("the earlier attempts that %s has decided", shard)
                .isEqualTo(askedAbout.get(shard).size() - 1);
          }
        };
    leaveFiveToNewLeaders(false);

    assertThat(askedAbout).hasSize(SHARDS);
    assertThat(simulation.sent(PeerShard.QueryVote.class)).isEqualTo(5 * 3 * QUESTIONS);
    assertThat(simulation.marked("resolved to commit")).isEqualTo(5 * SHARDS);
  }

  private void leaveFiveToNewLeaders(boolean cutOff) {
    for (int number = 0; number < 5; number++) {
      prepare(new AttemptId(0, 0, number));
    }
    simulation.runFor(Duration.ofMillis(500));
    for (int shard = 0; shard < SHARDS; shard++) {
      for (int other = 0; cutOff && other < shard; other++) {
        simulation.cutLinks.add(Set.of(shard, other));
      }
      var table = Shard.at(shard, shard).as(Table.REPLICA);
      store.tables.get(shard).beginNextLeadership(simulation.contextOf(table));
    }
    simulation.runFor(Duration.ofMillis(200));
  }

  private void prepare() {
    prepare(new AttemptId(0, 0, 0));
  }

  private void prepare(AttemptId attemptId) {
    prepare(attemptId, parts);
  }

  private void prepare(AttemptId attemptId, List<Subtransaction> parts) {
    List<Integer> slots = parts.stream().map(Subtransaction::slot).toList();
    for (Subtransaction subtransaction : parts) {
      int shard = store.shardOf(subtransaction.ops().getFirst().key());
      var prepare =
          new Shard.Prepare(
              attemptId, new TransactionAge(0, 0), slots, subtransaction, SimulatedStore.SELF);
      simulation.contextOf(SimulatedStore.SELF).send(Shard.at(shard, shard), prepare);
    }
  }
}
