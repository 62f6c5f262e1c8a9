package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Boundary;
import dev.piecewise.checker.conform.Guide;
import dev.piecewise.checker.conform.ModelAction;
import dev.piecewise.checker.conform.ModelControl;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.shard.model.SubtransactionId;
import dev.piecewise.store.participant.ExpiryIndex;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Steers a {@link ShardModel}. The model's hidden steps are votes, hand-overs and aging, and it
 * takes each when the real shard's log first commits it, unless {@link CommitLookahead} says that
 * reads could see it earlier. A refusal waits until it is told.
 *
 * <p>The log says only <em>when</em>. What a vote is, the model works out from its own keys.
 */
final class ShardGuide implements Guide<ShardModel> {
  static final Boundary BOUNDARY =
      new Boundary(
              Shard.REPLICA,
              List.of(
                  Shard.REPLICA,
                  Shard.CLIENT,
                  PeerShard.SHARD,
                  RecoveryPointCheck.SHARD,
                  RecoveryPointCheck.FETCHER,
                  Resharding.SHARD,
                  Resharding.DIRECTOR))
          .withStopsAsCrashes();

  /**
   * An abort may overtake a vote that is cast but not yet committed. Then it is delivered again.
   */
  private final SpillableMap<AttemptId, RecordedStep> earlyAborts;

  private final OpenQueries queries;
  private final VotePositions positions;
  private final CommitLookahead log = new CommitLookahead();

  /**
   * From this stamp up the log has shown no partial collection, so the model's leave to collect is
   * not used.
   */
  private long collectedBelow;

  ShardGuide(SpillableMaps spillableMaps) {
    earlyAborts = spillableMaps.create();
    queries = new OpenQueries(spillableMaps);
    positions = new VotePositions(spillableMaps);
  }

  void collected(List<ShardRow.CollectedRange> stretches) {
    stretches.forEach(it -> collectedBelow = Math.max(collectedBelow, it.below()));
  }

  @Override
  public void foresee(RecordedStep recordedStep) {
    log.foresee(recordedStep);
  }

  @Override
  public void foreseeEnd() {
    log.foreseeEnd();
  }

  @Override
  public boolean isReadyFor(RecordedStep recordedStep) {
    return log.isReadyFor(recordedStep);
  }

  @Override
  public void notice(RecordedStep recordedStep, ModelControl<ShardModel> lineage) {
    int shard = shardOf(recordedStep.machine());
    positions.notice(recordedStep);
    log.follow(recordedStep, shard).forEach(stretch -> catchUp(shard, stretch, lineage));
    if (recordedStep.message() instanceof Shard.Decide(AttemptId attemptId, boolean commit, _)
        && !commit) {
      ShardModel model = lineage.model();
      if (model.preparesOf(attemptId).stream().anyMatch(it -> model.voteOn(nameOf(it)).isEmpty())) {
        earlyAborts.put(attemptId, recordedStep);
      }
    }
    queries.notice(recordedStep, lineage.model()::giveUpOn);
  }

  private void catchUp(
      int shard, CommitLookahead.Stretch stretch, ModelControl<ShardModel> lineage) {
    stretch.changes().forEach(change -> logged(shard, change, lineage));
    // A batch shows only its last bound, and votes in it may have been cast under an earlier one.
    for (Disk.Change change : stretch.whole()) {
      if (change instanceof Disk.Put(_, ShardRow.Generation(_, long expiredBelow, _, _, _, _, _))
          && expiredBelow > Long.MIN_VALUE) {
        expire(shard, expiredBelow - 1, lineage);
      }
    }
    for (Disk.Change change : stretch.whole()) {
      if (change instanceof Disk.Put(_, ShardRow.OwnershipRecord ownershipRecord)
          && !ownershipRecord.gifts().isEmpty()) {
        lineage.tryTo(
            ModelAction.of(
                "hand over in split " + ownershipRecord.gifts().getLast().epoch(), shard));
      }
    }
  }

  private void logged(int shard, Disk.Change change, ModelControl<ShardModel> lineage) {
    switch (change) {
      case Disk.Put(_, ShardRow.Generation generation) -> {
        while (lineage.model().isYoungerThan(shard, generation.number())) {
          lineage.take(ModelAction.of("age shard " + shard, shard));
        }
      }
      case Disk.Put(_, ShardRow.PartialGcProgress partialGcProgress) ->
          collected(partialGcProgress.stretches());
      case Disk.Put(Bytes row, Object value) ->
          StoredVote.castIn(row, value)
              .filter(it -> !(it.vote() instanceof Vote.Refused))
              .ifPresent(it -> voted(shard, it.attempt(), it.vote(), lineage));
      case Disk.Delete(Bytes row) when ExpiryIndex.isRow(row) -> end(shard, row, lineage);
      case Disk.Delete(Bytes row) when RowKeys.isId(row) ->
          forget(shard, RowKeys.keyIn(row), lineage);
      default -> {}
    }
  }

  private void voted(int shard, AttemptId attemptId, Vote vote, ModelControl<ShardModel> lineage) {
    for (Shard.Prepare prepare : lineage.model().preparesOf(attemptId)) {
      SubtransactionId part = nameOf(prepare);
      if (lineage.model().ownerOf(part.slot()) == shard && lineage.model().voteOn(part).isEmpty()) {
        if (!(vote instanceof Vote.Known)) {
          // Its id may have been forgotten earlier in this batch, whose changes come in any order.
          prepare.part().claim().ifPresent(idClaim -> forget(shard, idClaim.id(), lineage));
        }
        if (vote instanceof Vote.Expired) {
          prepare
              .part()
              .claim()
              .ifPresent(it -> expire(shard, it.outcome().untilMillis(), lineage));
        }
        cast(part, lineage);
      }
    }
  }

  private static void expire(int shard, long untilMillis, ModelControl<ShardModel> lineage) {
    lineage
        .model()
        .deadlineCovering(shard, untilMillis)
        .ifPresent(
            it ->
                lineage.take(
                    ModelAction.of("expire deadline " + it + " on shard " + shard, shard)));
  }

  private static void forget(int shard, Bytes id, ModelControl<ShardModel> lineage) {
    if (lineage.model().contents().knows(id) && lineage.model().ownerOf(Slots.of(id)) == shard) {
      lineage.tryTo(ModelAction.of("forget id " + id, id));
    }
  }

  /** If a vote or a decision has changed the key's expiry, the model has done so by now. */
  private static void end(int shard, Bytes indexRow, ModelControl<ShardModel> lineage) {
    Bytes key = ExpiryIndex.keyIn(indexRow);
    if (lineage.model().contents().cell(key).endMillis() == ExpiryIndex.millisIn(indexRow)
        && lineage.model().ownerOf(Slots.of(key)) == shard) {
      lineage.tryTo(ModelAction.of("end " + key, key));
    }
  }

  /** If it cannot be cast, that is a violation only once the vote is told. */
  private void cast(SubtransactionId part, ModelControl<ShardModel> lineage) {
    if (lineage.tryTo(ModelAction.of("vote on " + part, part.attempt()))) {
      Optional.ofNullable(earlyAborts.get(part.attempt())).ifPresent(lineage::redeliver);
    }
  }

  @Override
  public void explain(RecordedStep sent, ModelControl<ShardModel> lineage) {
    Ref<?> to = sent.to();
    switch (sent.message()) {
      case Shard.Voted answer when queries.has(queries.nameOf(answer)) -> {
        AttemptId read = queries.nameOf(answer);
        int shard = answer.position().shard();
        lineage.take(
            switch (answer.vote()) {
              case Vote.Refused.BUSY ->
                  ModelAction.of("be too busy for " + read, read).choosing(shard);
              case Vote.Refused.CONFLICT ->
                  ModelAction.of("take " + read + " for a copy", read).choosing(shard);
              case Vote.Refused.FUNDS_RESERVED ->
                  ModelAction.of("reserve funds for " + read, read).choosing(shard);
              default ->
                  ModelAction.of("answer " + read, read)
                      .choosing(ShardModel.withoutPage(answer.vote()), shard);
            });
      }
      case Shard.Voted(AttemptId attemptId, int slot, Vote vote, LogDependency position) ->
          tell(
              to,
              new SubtransactionId(attemptId, slot),
              vote instanceof Vote.Refused,
              vote,
              position,
              lineage);
      case PeerShard.VoteReport(
              AttemptId attemptId,
              int slot,
              PeerShard.VoteKind voteKind,
              LogDependency position) ->
          tell(
              to,
              new SubtransactionId(attemptId, slot),
              voteKind == PeerShard.VoteKind.NO,
              null,
              position,
              lineage);
      case Shard.Forgotten(AttemptId attemptId, int slot) -> {
        var part = new SubtransactionId(attemptId, slot);
        if (!lineage.tryTo(
            ModelAction.of("lose the results, and tell " + to + " about " + part, attemptId))) {
          explainForgotten(to, part, lineage);
        }
      }
      case PeerShard.Forgotten(AttemptId attemptId, int slot) ->
          explainForgotten(to, new SubtransactionId(attemptId, slot), lineage);
      case Shard.Keys page when !queries.has(page.attempt()) ->
          queries.requireNotGivenUp(page.attempt());
      case Shard.Counted count when !queries.has(count.attempt()) ->
          queries.requireNotGivenUp(count.attempt());
      case Shard.Keys page -> explainPage(page, shardOf(sent.machine()), lineage);
      case Shard.Counted(AttemptId count, var slots, long keys) ->
          lineage.take(ModelAction.of("answer " + count + " for " + slots, count).choosing(keys));
      case Shard.ClockHint(long millis) ->
          lineage.take(ModelAction.of("tell " + to + " of a birth", to).choosing(millis));
      case Shard.Hint hint -> lineage.take(ModelAction.of("mislead " + to, to).choosing(hint));
      case Shard.Decide decide -> explainDecision(decide, to, lineage);
      case PeerShard.QueryVote queryVote -> explainResolve(sent, queryVote, " anyhow", lineage);
      case PeerShard.QueryVoteWithSlots queryVoteWithSlots ->
          explainResolve(sent, queryVoteWithSlots.resolve(), " on appeal", lineage);
      case PeerShard.QueryDecidedRange(long below, int slot, var asker) ->
          lineage.take(
              ModelAction.of("canvass")
                  .choosing(shardOf(asker), slot, below, asker.node(), shardOf(to), to.node()));
      case PeerShard.DecidedRange(SlotRange slots, long from, long below) ->
          lineage.take(
              ModelAction.of("tell " + to + " that " + slots + " is clear below " + below, below)
                  .choosing(from));
      case PeerShard.Seal(long below, int slot, var asker) ->
          lineage.take(
              ModelAction.of("ask for a seal")
                  .choosing(shardOf(asker), slot, below, asker.node(), shardOf(to), to.node()));
      case PeerShard.Settled advice when advice.slots().equals(SlotRange.ALL) ->
          lineage.take(ModelAction.of("advise " + to + " " + advice, advice.below()));
      case PeerShard.Settled settled ->
          lineage.take(ModelAction.of("tell " + to + " " + settled, settled.below()));
      case PeerShard.Message news ->
          lineage.take(ModelAction.of("send news to " + to, to).choosing(news));
      case RecoveryPointCheck.Answer _ -> {
        String answering = ShardModel.answering(to, shardOf(sent.machine()));
        lineage.take(ModelAction.of(answering, answering));
      }
      case Resharding.Report report -> lineage.take(report(to, report, shardOf(sent.machine())));
      default -> {}
    }
  }

  private void tell(
      Ref<?> asker,
      SubtransactionId part,
      boolean refused,
      Vote vote,
      LogDependency position,
      ModelControl<ShardModel> lineage) {
    if (lineage.model().voteOn(part).isEmpty()) {
      queries.requireNotGivenUp(part.attempt());
      queries.requireNotGivenUp(ShardModel.jointReadName(part.attempt(), part.slot()));
      if (!refused) {
        cast(part, lineage);
      }
    }
    String verb = refused && lineage.model().voteOn(part).isEmpty() ? "refuse " : "tell ";
    lineage.take(
        ModelAction.of(verb + asker + " about " + part, part.attempt())
            .choosing(
                position.shard(), vote instanceof Vote.Refused ? vote : Vote.Refused.CONFLICT));
  }

  private void explainForgotten(
      Ref<?> asker, SubtransactionId part, ModelControl<ShardModel> lineage) {
    String tell = ", and tell " + asker + " about " + part;
    if (part.attempt().stamp() >= collectedBelow
        || !lineage.tryTo(ModelAction.of("collect" + tell, part.attempt()))) {
      lineage.take(ModelAction.of("forget" + tell, part.attempt()));
    }
  }

  private static void explainDecision(
      Shard.Decide decide, Ref<?> to, ModelControl<ShardModel> lineage) {
    Object[] choices =
        Stream.concat(
                Stream.of(shardOf(to), to.node()),
                decide.dependencies().stream().map(LogDependency::shard))
            .toArray();
    String verb =
        decide.dependencies().size() == 1 ? "announce the refusal of " : "announce the votes on ";
    for (Shard.Prepare own : lineage.model().preparesOf(decide.attempt())) {
      if (lineage.tryTo(ModelAction.of(verb + nameOf(own), decide.attempt()).choosing(choices))) {
        return;
      }
    }
  }

  private static void explainResolve(
      RecordedStep sent,
      PeerShard.QueryVote queryVote,
      String manner,
      ModelControl<ShardModel> lineage) {
    Ref<?> asker = queryVote.asker();
    Object[] choices = {
      shardOf(asker), asker.node(), queryVote.insists(), shardOf(sent.to()), sent.to().node()
    };
    for (Shard.Prepare own : lineage.model().preparesOf(queryVote.attempt())) {
      String name = "resolve " + nameOf(own) + " by slot " + queryVote.slot() + manner;
      if (lineage.tryTo(
          ModelAction.of(name, queryVote.attempt(), queryVote.slot()).choosing(choices))) {
        return;
      }
    }
  }

  /** The page names no span, and a deposed leader may go by an old one. */
  private static void explainPage(Shard.Keys page, int shard, ModelControl<ShardModel> lineage) {
    Set<Object> wanted = new HashSet<>(Set.of(page.next()));
    page.keys().forEach(key -> wanted.add(Optional.of(key)));
    if (KeyRanges.isCursor(page.next())) {
      for (SlotRange span : lineage.model().spansOf(shard).reversed()) {
        if (lineage.tryTo(
            ModelAction.of("answer " + page.attempt() + " for " + span, page.attempt())
                .preferring(wanted))) {
          break;
        }
      }
      return;
    }
    int reached = ScanCursors.slotOf(page.next() - 1);
    lineage.model().spansOf(shard).reversed().stream()
        .filter(slotRange -> slotRange.contains(reached))
        .findFirst()
        .map(
            slotRange ->
                ModelAction.of("answer " + page.attempt() + " for " + slotRange, page.attempt()))
        .ifPresent(modelAction -> lineage.take(modelAction.preferring(wanted)));
  }

  private static ModelAction report(Ref<?> director, Resharding.Report report, int shard) {
    String tell = "tell " + director + " ";
    return switch (report) {
      case Resharding.Moved moved -> ModelAction.of(tell + "of move " + moved.epoch(), shard);
      case Resharding.SplitDone done -> ModelAction.of(tell + "of split " + done.epoch(), shard);
      case Resharding.SplitCancelled off ->
          ModelAction.of(tell + "that split " + off.epoch() + " is off", shard);
      case Resharding.SizeReport it ->
          ModelAction.of(tell + "the weight of shard " + shard, shard)
              .choosing(it.leader(), it.slots(), it.keys(), it.keysCopied());
    };
  }

  private static SubtransactionId nameOf(Shard.Prepare prepare) {
    return new SubtransactionId(prepare.attempt(), prepare.part().slot());
  }

  private static int shardOf(Ref<?> replica) {
    return Integer.parseInt(replica.name());
  }
}
