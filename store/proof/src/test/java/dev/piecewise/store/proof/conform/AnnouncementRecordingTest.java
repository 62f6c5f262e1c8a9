package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.conform.ConformanceViolation;
import dev.piecewise.checker.conform.GuidedValidator;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard of ten tells another the decision on an attempt. */
class AnnouncementRecordingTest {
  private static final int SHARDS = 10;
  private static final ShardMap MAP = ShardMap.even(Collections.nCopies(SHARDS, List.of(0, 1, 2)));
  private static final AttemptId ATTEMPT = new AttemptId(1, 0, 0);
  private static final Subtransaction PART =
      Subtransaction.of(new Op.Set(Bytes.of("b"), Bytes.of("1")));
  private static final int OWN = MAP.ownerOf(PART.slot()).shard();
  private static final int LAST = SHARDS - 1;
  private static final Ref<?> REPLICA = Shard.at(0, OWN);
  private static final List<Integer> SLOTS =
      MAP.ranges().stream()
          .map(it -> it.owner().shard() == OWN ? PART.slot() : it.first())
          .toList();
  private static final List<LogDependency> ALL =
      IntStream.range(0, SHARDS).mapToObj(LogDependency::startOf).toList();

  private final TraceValidator shard =
      new GuidedValidator<>(
          "shard",
          ShardGuide.BOUNDARY,
          new ShardModel(MAP, OWN, ShardModel.Aging.NONE, SpillableMaps.IN_MEMORY),
          new ShardGuide(SpillableMaps.IN_MEMORY));
  private long stamp;

  @Test
  void aCommitFollowsEveryYes() {
    voteAndHearAllButTheLast();
    hear(LAST, PeerShard.VoteKind.YES);
    announce(true, ALL);
    assertMustNotAnnounce(false, ALL);
  }

  @Test
  void aSilentShardPreventsIt() {
    voteAndHearAllButTheLast();
    assertMustNotAnnounce(true, ALL);
  }

  @Test
  void oneRefusalAborts() {
    voteAndHearAllButTheLast();
    hear(LAST, PeerShard.VoteKind.NO);
    announce(false, List.of(ALL.getLast()));
    assertMustNotAnnounce(true, ALL);
  }

  private void voteAndHearAllButTheLast() {
    var prepare =
        new Shard.Prepare(ATTEMPT, new TransactionAge(0, 0), SLOTS, PART, Shard.CLIENT.at(0));
    add(REPLICA, Kind.TOOK, REPLICA, prepare);
    var yes = new Vote.Yes(List.of(new OpResult.Done()));
    add(
        REPLICA,
        Kind.SENT,
        prepare.client(),
        new Shard.Voted(ATTEMPT, PART.slot(), yes, ALL.get(OWN)));
    IntStream.range(0, LAST)
        .filter(it -> it != OWN)
        .forEach(it -> hear(it, PeerShard.VoteKind.YES));
  }

  private void hear(int peer, PeerShard.VoteKind vote) {
    var report = new PeerShard.VoteReport(ATTEMPT, SLOTS.get(peer), vote, ALL.get(peer));
    add(REPLICA, Kind.TOOK, REPLICA.as(PeerShard.SHARD), report);
  }

  private void announce(boolean commit, List<LogDependency> positions) {
    add(REPLICA, Kind.SENT, Shard.at(1, LAST), new Shard.Decide(ATTEMPT, commit, positions));
  }

  private void assertMustNotAnnounce(boolean commit, List<LogDependency> positions) {
    assertThatThrownBy(() -> announce(commit, positions)).isInstanceOf(ConformanceViolation.class);
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    shard.follow(new RecordedStep(stamp++, machine, kind, to, message, 20));
  }
}
