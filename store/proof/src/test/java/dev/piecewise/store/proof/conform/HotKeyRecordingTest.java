package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.ConformanceViolation;
import dev.piecewise.checker.conform.GuidedValidator;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A read has to show a write within one shard from its vote on, and no earlier. */
class HotKeyRecordingTest {
  private static final Bytes A = Bytes.of("{b}a");
  private static final Bytes B = Bytes.of("{b}b");
  private static final int SLOT = Slots.of(A);
  private static final Ref<Shard.Reply> CLIENT = Shard.CLIENT.at(0);
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(0, 1, 2)));

  private final TraceValidator shard =
      new GuidedValidator<>(
          "shard",
          ShardGuide.BOUNDARY,
          new ShardModel(MAP, 0, ShardModel.Aging.NONE, SpillableMaps.IN_MEMORY),
          new ShardGuide(SpillableMaps.IN_MEMORY));
  private Ref<?> replica = Shard.REPLICA.at(0, "0");
  private long stamp;

  @Test
  void aReadMissesAWriteThatIsVotedOnAfterAHolderIsTold() {
    Shard.Prepare across = prepare(true, A);
    Bytes preparedRow = Bytes.of("prepared");
    var holder =
        new ShardRow.Prepared(
            across.attempt(),
            across.age(),
            across.slots(),
            across.part(),
            VoteEvaluator.first(0),
            Optional.empty());
    log(List.of(cast(across), new Disk.Put(preparedRow, holder)));
    Shard.Prepare within = prepare(false, A, B);
    tell(across);
    AttemptId read = read(B);
    note(within);
    answer(read, (String) null);
    commit(within);
    tell(within);
    add(
        Kind.TOOK,
        replica,
        new Shard.Decide(
            across.attempt(), true, List.of(LogDependency.startOf(0), LogDependency.startOf(1))));
    log(List.of(new Disk.Delete(preparedRow)));
    shard.finish();
  }

  @Test
  void aReadSeesAWriteThatIsVotedOnBeforeAHolderOfItsOtherKeyIsTold() {
    Shard.Prepare across = prepare(true, B);
    Shard.Prepare within = prepare(false, A);
    note(within);
    AttemptId read = read(A, B);
    commit(across);
    tell(across);
    commit(within);
    tell(within);
    answer(read, "1", null);
    shard.finish();
  }

  @Test
  void aReadMayNotMissAWriteThatWasAnswered() {
    Shard.Prepare within = prepare(false, A);
    note(within);
    commit(within);
    tell(within);
    AttemptId read = read(A);
    assertThatThrownBy(() -> answer(read, (String) null)).isInstanceOf(ConformanceViolation.class);
  }

  @Test
  void aReadMayNotShowAWriteThatIsNeverCommitted() {
    note(prepare(false, A));
    answer(read(A), "1");
    assertThatThrownBy(shard::finish).isInstanceOf(ConformanceViolation.class);
  }

  @Test
  void aVoteThatIsLostWithItsLeadershipTakesEffectWhenItIsCastAgain() {
    add(
        Kind.TOOK,
        Table.CLIENT.at(0, "0"),
        new Table.BecameLeader(1, new LeadershipStart(LogDependency.startOf(0))));
    Shard.Prepare within = prepare(false, A);
    note(within);
    replica = Shard.REPLICA.at(1, "0");
    add(
        Kind.TOOK,
        Table.CLIENT.at(1, "0"),
        new Table.BecameLeader(1, new LeadershipStart(LogDependency.startOf(0))));
    answer(read(A), (String) null);
    note(within);
    commit(within);
    tell(within);
    answer(read(A), "1");
    shard.finish();
  }

  @Test
  void aWriteThatCommitsAfterTheGuideGaveUpIsNoViolation() {
    Shard.Prepare within = prepare(false, A);
    note(within);
    for (int each = 0; each < 60_000; each++) {
      commit();
    }
    commit(within);
    assertThatThrownBy(() -> tell(within)).isInstanceOf(ValidationInconclusive.class);
  }

  /** A quorum check asks a parent and its child under one name, and one model stands for both. */
  @Test
  void readsOfTwoSlotsThatShareAnAttemptAreJudgedApart() {
    var shared = new AttemptId(1, 0, 0);
    List<Bytes> keys = List.of(A, Bytes.of("f"));
    var absent = new Vote.Yes(List.of(new OpResult.Value(Optional.empty())));
    for (List<Bytes> answered : List.of(keys, keys.reversed())) {
      for (Bytes key : keys) {
        add(Kind.TOOK, replica, new Shard.Read(shared, Subtransaction.of(new Op.Get(key)), CLIENT));
      }
      for (Bytes key : answered) {
        add(
            Kind.SENT,
            CLIENT,
            new Shard.Voted(shared, Slots.of(key), absent, LogDependency.startOf(0)));
      }
    }
    shard.finish();
  }

  private Shard.Prepare prepare(boolean spansShards, Bytes... keys) {
    Subtransaction subtransaction =
        Subtransaction.of(Stream.of(keys).map(key -> new Op.Add(key, 1)).toArray(Op[]::new));
    List<Integer> slots = spansShards ? List.of(SLOT, Slots.COUNT - 1) : List.of(SLOT);
    var prepare =
        new Shard.Prepare(
            new AttemptId(1, 0, stamp),
            new TransactionAge(0, stamp),
            slots,
            subtransaction,
            CLIENT);
    add(Kind.TOOK, replica, prepare);
    return prepare;
  }

  private void note(Shard.Prepare prepare) {
    add(Kind.NOTED, replica, prepare.attempt());
  }

  private void commit(Shard.Prepare... prepares) {
    log(Stream.of(prepares).map(HotKeyRecordingTest::cast).toList());
  }

  private void log(List<Disk.Change> changes) {
    add(Log.REPLICA.at(0, "0"), Kind.SENT, Log.CLIENT.at(0, "0"), new CommitHint(0, 0, changes));
  }

  private static Disk.Change cast(Shard.Prepare prepare) {
    return new Disk.Put(
        RowKeys.vote(prepare.attempt()), new ShardRow.VoteRecord(yes(prepare), List.of()));
  }

  private static Vote yes(Shard.Prepare prepare) {
    return new Vote.Yes(Collections.nCopies(prepare.part().ops().size(), new OpResult.Done()));
  }

  private void tell(Shard.Prepare prepare) {
    add(
        Kind.SENT,
        CLIENT,
        new Shard.Voted(prepare.attempt(), SLOT, yes(prepare), LogDependency.startOf(0)));
  }

  private AttemptId read(Bytes... keys) {
    var name = new AttemptId(1, 0, stamp);
    add(
        Kind.TOOK,
        replica,
        new Shard.Read(
            name, Subtransaction.of(Stream.of(keys).map(Op.Get::new).toArray(Op[]::new)), CLIENT));
    return name;
  }

  private void answer(AttemptId read, String... values) {
    List<OpResult> results =
        Stream.of(values)
            .<OpResult>map(it -> new OpResult.Value(Optional.ofNullable(it).map(Bytes::of)))
            .toList();
    add(
        Kind.SENT,
        CLIENT,
        new Shard.Voted(read, SLOT, new Vote.Yes(results), LogDependency.startOf(0)));
  }

  private void add(Kind kind, Ref<?> to, Object message) {
    add(replica, kind, to, message);
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    shard.follow(new RecordedStep(stamp++, machine, kind, to, message, 20));
  }
}
