package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.ConformanceViolation;
import dev.piecewise.checker.conform.GuidedValidator;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An attempt has parts on a shard and its two children, which all have one model. The last vote is
 * logged, and nobody has been told of it.
 */
class SiblingsRecordingTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final ShardMap MAP = ShardMap.even(List.of(NODES));
  private static final Ref<Shard.Reply> CLIENT = Shard.CLIENT.at(0);
  private static final AttemptId WRITE = new AttemptId(1, 0, 0);
  private static final Bytes ONE = Bytes.of("1");

  /** In the order of their slots, and of their shards. */
  private static final List<Subtransaction> PARTS =
      Stream.of("b", "c", "a")
          .map(key -> Subtransaction.of(new Op.Set(Bytes.of(key), ONE)))
          .toList();

  private static final List<Integer> SLOTS = PARTS.stream().map(Subtransaction::slot).toList();
  private static final int SILENT = 2;

  private final TraceValidator lineage =
      new GuidedValidator<>(
          "shard",
          ShardGuide.BOUNDARY,
          new ShardModel(MAP, 0, ShardModel.Aging.NONE, SpillableMaps.IN_MEMORY),
          new ShardGuide(SpillableMaps.IN_MEMORY));
  private long stamp;

  @BeforeEach
  void splitTwiceAndVote() {
    for (int child = SILENT; child > 0; child--) {
      long epoch = 10L - child;
      var owner = new ShardMap.Owner(child, NODES, epoch);
      take(
          0,
          Resharding.SHARD,
          new Resharding.Split(epoch, SLOTS.get(child), owner, Resharding.DIRECTOR.at(0)));
      var gift =
          new ShardMap.Range(new SlotRange(SLOTS.get(child), SLOTS.get(child)), owner, epoch);
      log(
          0,
          Bytes.of("ownership"),
          new ShardRow.OwnershipRecord(SlotRange.ALL, List.of(gift), 0, 0));
    }
    var yes = new Vote.Yes(List.of(new OpResult.Done()));
    for (int shard = 0; shard <= SILENT; shard++) {
      take(
          shard,
          Shard.REPLICA,
          new Shard.Prepare(WRITE, new TransactionAge(0, 0), SLOTS, PARTS.get(shard), CLIENT));
      log(shard, RowKeys.vote(WRITE), new ShardRow.VoteRecord(yes, SLOTS));
    }
  }

  @Test
  void whatItsSiblingsHearOfEachOtherDoesNotDecideItsPart() {
    hear(0, 1);
    hear(1, 0);
    read(Optional.empty());
  }

  @Test
  void whatItHearsItselfDoes() {
    hear(SILENT, 0);
    hear(SILENT, 1);
    read(Optional.of(ONE));
    assertThatThrownBy(() -> read(Optional.empty())).isInstanceOf(ConformanceViolation.class);
  }

  private void hear(int asker, int voter) {
    take(
        asker,
        PeerShard.SHARD,
        new PeerShard.VoteReport(
            WRITE, SLOTS.get(voter), PeerShard.VoteKind.YES, LogDependency.startOf(voter)));
  }

  private void read(Optional<Bytes> value) {
    var read = new AttemptId(1, 0, stamp);
    take(
        SILENT,
        Shard.REPLICA,
        new Shard.Read(read, Subtransaction.of(new Op.Get(Bytes.of("a"))), CLIENT));
    var answer = new Vote.Yes(List.of(new OpResult.Value(value)));
    add(
        Shard.at(0, SILENT),
        Kind.SENT,
        CLIENT,
        new Shard.Voted(read, SLOTS.get(SILENT), answer, LogDependency.startOf(SILENT)));
  }

  private void take(int shard, Interface<?> face, Object message) {
    add(Shard.at(0, shard), Kind.TOOK, Shard.at(0, shard).as(face), message);
  }

  private void log(int shard, Bytes key, ShardRow row) {
    Ref<?> replica = Shard.at(0, shard);
    add(
        replica.as(Log.REPLICA),
        Kind.SENT,
        replica.as(Log.CLIENT),
        new CommitHint(shard, 0, List.of(new Disk.Put(key, row))));
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    lineage.follow(new RecordedStep(stamp++, machine, kind, to, message, 20));
  }
}
