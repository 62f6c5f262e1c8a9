package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One shard and all that are split off from it, as coordinators, peer shards and placement may rely
 * on them. It knows nothing of locks or escrow: a vote may be cast whenever it commutes with all
 * the undecided ones, and refused at any time. A read goes before the votes that are untold.
 *
 * <p>The whole {@link SplitLineage} shares one set of keys, ids and votes, so a split cannot lose
 * or double any of them. It only changes who has to be asked.
 *
 * <p>Every replica serves, and crashes change nothing. A request that a real shard drops, because
 * it reached a follower or a leader that died, looks from outside like one that the network lost.
 */
public final class ShardModel implements SharedModel<Object> {
  /**
   * How far time may go.
   *
   * @param lastGeneration 0 if time stands still, so that no id is ever forgotten
   */
  public record Aging(int generationsKept, int lastGeneration) {
    public static final Aging NONE = new Aging(0, 0);
  }

  private final SplitLineage splitLineage;
  private final int lastGeneration;

  /** By attempt, and then by slot. */
  private final SpillableMap<AttemptId, SortedMap<Integer, ModelVote>> ballots;

  /** The votes that wait for a decision. */
  private final SortedMap<SubtransactionId, HeldVote> held = new TreeMap<>();

  private final KeyIndex<SubtransactionId, HeldVote> heldByKey = new KeyIndex<>();

  /** Those that reads have to reckon with. An attempt cannot commit while its vote is untold. */
  private final KeyIndex<SubtransactionId, HeldVote> toldByKey = new KeyIndex<>();

  private final ModelQueries modelQueries = new ModelQueries();
  private final ModelWatermarks modelWatermarks = new ModelWatermarks();
  private final ModelDecidedRanges modelDecidedRanges = new ModelDecidedRanges();
  private final ModelHints modelHints = new ModelHints();
  private final ModelRecoveryPoints modelRecoveryPoints = new ModelRecoveryPoints();
  private final ShardContents shardContents;
  private final List<InitialShardState> pasts = new ArrayList<>();

  /** A shard of the founding map, which starts with those of the {@code cells} that are its own. */
  public ShardModel(ShardMap map, int shard, Map<Bytes, VersionedValue> cells, Aging aging) {
    this(map, shard, aging, SpillableMaps.IN_MEMORY);
    new TreeMap<>(cells)
        .forEach(
            (key, versionedValue) -> {
              if (splitLineage.slots.contains(Slots.of(key))) {
                shardContents.put(key, versionedValue);
              }
            });
  }

  /** An empty shard. No input or step walks over what it keeps on the shelves. */
  public ShardModel(ShardMap map, int shard, Aging aging, SpillableMaps spillableMaps) {
    splitLineage = new SplitLineage(map, shard, VoteEvaluator.first(aging.generationsKept()));
    lastGeneration = aging.lastGeneration();

    ballots = spillableMaps.create();
    shardContents = new ShardContents(spillableMaps);
  }

  /** Has one of the lineage's shards go on from where it was. Only before any input. */
  public void resume(InitialShardState initialShardState) {
    pasts.add(initialShardState);
    splitLineage.resume(initialShardState);
    modelWatermarks.resume(initialShardState);
    initialShardState.cleared().forEach(modelDecidedRanges::heard);
    for (InitialShardState.Undecided undecided : initialShardState.undecided()) {
      Subtransaction subtransaction = undecided.prepare().part();
      ModelVote modelVote =
          ballot(new SubtransactionId(undecided.prepare().attempt(), subtransaction.slot()));
      modelVote.prepare = undecided.prepare();
      modelWatermarks.saw(modelVote.attemptId);
      hold(
          modelVote.name(),
          new HeldVote(
              subtransaction,
              undecided.voter(),
              modelVote.vote,
              modelVote.vote instanceof Vote.Yes));
    }
  }

  /** Lets it ask other shards for their recovery points. Only before any input. */
  void askForRecoveryPoints() {
    modelRecoveryPoints.asks = true;
  }

  /** The name of the step in which a shard answers a fetcher. */
  public static String answering(Ref<?> fetcher, int shard) {
    return ModelRecoveryPoints.answering(fetcher, shard);
  }

  /** What its steps call one part of a joint read, since a lineage may be asked for several. */
  public static AttemptId jointReadName(AttemptId attemptId, int slot) {
    return new AttemptId(-1 - slot, attemptId.origin(), attemptId.number());
  }

  public int ownerOf(int slot) {
    return splitLineage.ownerOf(slot).shard;
  }

  /** Every span that a shard has owned, the present one last. */
  public List<SlotRange> spansOf(int shard) {
    return splitLineage
        .owner(shard)
        .map(modelShard -> List.copyOf(modelShard.spans))
        .orElse(List.of());
  }

  public boolean isYoungerThan(int shard, long generation) {
    return splitLineage
        .owner(shard)
        .filter(it -> it.voteEvaluator.generation() < generation)
        .isPresent();
  }

  /** If a deadline is open, the earliest that the shard was asked to expire and that covers it. */
  public Optional<Long> deadlineCovering(int shard, long untilMillis) {
    return splitLineage
        .owner(shard)
        .filter(modelShard -> !modelShard.voteEvaluator.hasExpired(untilMillis))
        .flatMap(modelShard -> openDeadlines(modelShard, untilMillis).stream().findFirst());
  }

  public int shard() {
    return splitLineage.founder();
  }

  public ShardContents contents() {
    return shardContents;
  }

  /** The attempts whose votes are cast, and have to stay true. */
  public List<AttemptId> undecided() {
    return held.keySet().stream().map(SubtransactionId::attempt).toList();
  }

  public Optional<Vote> voteOn(SubtransactionId part) {
    return Optional.ofNullable(ballotsOn(part.attempt()).get(part.slot())).map(it -> it.vote);
  }

  /** What has been asked of the lineage in one attempt. */
  public List<Shard.Prepare> preparesOf(AttemptId attemptId) {
    return ballotsOn(attemptId).values().stream()
        .map(it -> it.prepare)
        .filter(it -> it != null)
        .toList();
  }

  /** Drops a read, scan or count, which it then cannot answer. That only makes it stricter. */
  public void giveUpOn(AttemptId query) {
    modelQueries.forget(query);
  }

  @Override
  public void crashed(int node, Crash crash) {}

  /**
   * It has no log, so it says only whose log a position is in. {@code LogPositionMonitor} judges
   * the rest, on real logs. Of a stream it knows only which numbers its entries have, and leaves
   * their order and contents to the {@link StreamMonitor}. The numbers of questions are a fetcher's
   * own.
   */
  @Override
  public Optional<Object> abstractionOf(Object message) {
    return Optional.ofNullable(
        switch (message) {
          case Shard.Voted(var attemptId, int slot, var vote, var position) ->
              new Shard.Voted(attemptId, slot, withoutPage(vote), logOf(position));
          case PeerShard.VoteReport(var attemptId, int slot, var kind, var position) ->
              new PeerShard.VoteReport(attemptId, slot, kind, logOf(position));
          case Shard.Decide(var attemptId, boolean commit, var dependencies) ->
              new Shard.Decide(
                  attemptId, commit, dependencies.stream().map(ShardModel::logOf).toList());
          case RecoveryPointCheck.Question question ->
              new RecoveryPointCheck.Question(0, 0, question.fetcher());
          case RecoveryPointCheck.Answer answer ->
              new RecoveryPointCheck.Answer(0, 0, logOf(answer.origin()));
          case RecoveryPointCheck.Request _, RecoveryPointCheck.Verified _ -> null;
          default -> message;
        });
  }

  /** A vote on a read of entries as the model gives it. Any other stays as it is. */
  public static Vote withoutPage(Vote vote) {
    return vote instanceof Vote.Yes(List<OpResult> results)
            && results.size() == 1
            && results.getFirst() instanceof OpResult.Entries entries
        ? new Vote.Yes(
            List.of(OpResult.Entries.noneOf(entries.created(), entries.first(), entries.next())))
        : vote;
  }

  private static LogDependency logOf(LogDependency position) {
    return LogDependency.startOf(position.shard());
  }

  @Override
  public void receive(Object message, Context context) {
    ModelShard modelShard = splitLineage.at(context.self());
    switch (message) {
      case Shard.Request request -> take(request, modelShard, context.self().node());
      case PeerShard.Message fromPeer -> take(fromPeer, modelShard);
      case Resharding.Order order -> splitLineage.take(order, modelShard);
      case RecoveryPointCheck.Question question ->
          modelRecoveryPoints.take(question, modelShard.shard);
      case RecoveryPointCheck.Answer _ -> {}
      default -> Require.ofSender(false, "a shard is sent only its own messages");
    }
  }

  private void take(Shard.Request request, ModelShard modelShard, int node) {
    switch (request) {
      case Shard.Prepare prepare -> {
        Require.ofSender(prepare.slots().contains(prepare.part().slot()), "all parts are named");
        modelHints.saw(prepare);
        ModelVote modelVote =
            ask(modelShard, prepare.attempt(), prepare.part().slot(), prepare.client());
        if (serves(modelShard, prepare.part().slots(), prepare.client())) {
          Require.ofSender(modelVote.agreesWith(prepare), "an attempt asks one thing of a shard");
          Require.ofSender(
              ballotsOn(prepare.attempt()).keySet().stream().filter(modelShard::owns).count() == 1,
              "an attempt has one part on a shard");
          modelVote.prepare = prepare;
        }
      }
      case Shard.Withdraw(AttemptId attemptId, int slot, Ref<Shard.Reply> client) ->
          ask(modelShard, attemptId, slot, client).challenged |= modelShard.owns(slot);
      case Shard.Decide(AttemptId attemptId, boolean commit, var dependencies) -> {
        for (ModelVote modelVote : undecided(attemptId)) {
          Require.ofSender(
              !commit
                  || !modelVote.prepare.part().mayWrite()
                  || dependencies.size() == modelVote.prepare.slots().size(),
              "a commit that writes has the position of every vote");
          decide(modelVote, commit);
        }
      }
      case Shard.AwaitFunds(var debit, _, _) -> {
        take(debit, modelShard, node);
        modelQueries.letAwaitFunds(debit.attempt());
      }
      case Shard.Read read -> read(modelQueries.nameOf(read), read, modelShard);
      case Shard.JointRead(var read, _) ->
          read(jointReadName(read.attempt(), read.part().slot()), read, modelShard);
      case Shard.Expire expire -> {
        modelShard.deadlines.add(expire.untilMillis());
        take(expire.lookup(), modelShard, node);
      }
      case Shard.Scan scan -> survey(modelShard, scan.attempt(), scan, scan.slot(), scan.client());
      case Shard.Count count ->
          survey(modelShard, count.attempt(), count, count.slot(), count.client());

      case Shard.Probe(var client) ->
          modelHints.owe(client, new Shard.Leader(modelShard.shard, node, node));
    }
  }

  private void read(AttemptId name, Shard.Read read, ModelShard modelShard) {
    modelQueries.add(name, read, serves(modelShard, read.part().slots(), read.client()));
    modelQueries.lookFor(name, this::certainVote);
  }

  private void take(PeerShard.Message message, ModelShard modelShard) {
    switch (message) {
      case PeerShard.QueryVote(var attemptId, int slot, boolean insists, var asker) ->
          ask(modelShard, attemptId, slot, asker).challenged |= insists && modelShard.owns(slot);
      case PeerShard.VoteReport report -> {
        ballotsOn(report.attempt()).values().forEach(it -> it.collect(report));
        for (ModelVote modelVote : undecided(report.attempt())) {
          if (mayHear(modelVote, modelShard) && modelVote.hear(report.slot(), report.stance())) {
            decide(modelVote, modelVote.peers.values().stream().allMatch(VoteKind.YES::equals));
          }
        }
      }
      case PeerShard.QueryVoteWithSlots(var queryVote, var slots) -> {
        take(queryVote, modelShard);
        ballot(new SubtransactionId(queryVote.attempt(), queryVote.slot())).appealed = slots;
      }

      case PeerShard.QueryDecidedRange queryDecidedRange -> {
        serves(modelShard, IntStream.of(queryDecidedRange.slot()), queryDecidedRange.asker());
        modelWatermarks.saw(queryDecidedRange.below());
        modelDecidedRanges.asked(queryDecidedRange);
      }
      case PeerShard.DecidedRange decidedRange -> modelDecidedRanges.heard(decidedRange);
      case PeerShard.Forgotten _ -> {}
      case PeerShard.Seal seal -> {
        serves(modelShard, IntStream.of(seal.slot()), seal.asker());
        modelWatermarks.asked(modelShard, seal);
      }
      case PeerShard.Settled settled -> modelWatermarks.heard(settled);
      case PeerShard.Rerouted(ShardMap.Range route) -> splitLineage.modelRoutes.learn(route);
      case PeerShard.Relocated(ShardMap.Owner owner) -> splitLineage.modelRoutes.learn(owner);
    }
  }

  /** Reads go before an untold vote, so what a member hears for another part must not decide it. */
  private boolean mayHear(ModelVote part, ModelShard hearer) {
    return toldByKey.has(held.get(part.name()).part(), part.name())
        || part.prepare.slots().stream().noneMatch(it -> it != part.slot && hearer.owns(it));
  }

  @Override
  public void offer(Actions actions) {
    for (AttemptId attemptId : actions.among(AttemptId.class, ballots.keys())) {
      for (ModelVote modelVote : ballots.get(attemptId).values()) {
        boolean castable = isCastable(modelVote);
        if (castable) {
          actions.will("vote on " + modelVote.name(), _ -> cast(modelVote));
        }
        modelVote.offerResolution(actions, held.containsKey(modelVote.name()), splitLineage);
        modelVote
            .askers
            .keySet()
            .forEach(asker -> offerAnswers(actions, modelVote, castable, asker));
      }
    }
    modelQueries.offer(actions, splitLineage, shardContents);
    modelWatermarks.offer(actions, splitLineage, this::oldestUndecidedStamp);

    modelWatermarks.offerToCanvass(actions, splitLineage);
    modelDecidedRanges.offer(actions, splitLineage, modelWatermarks, held.keySet());
    modelHints.offer(actions, splitLineage, modelWatermarks.marks());
    modelRecoveryPoints.offer(actions, splitLineage);
    splitLineage.offer(actions);
    offerAging(actions);
    offerEnds(actions);
  }

  private void offerAnswers(Actions actions, ModelVote modelVote, boolean castable, Ref<?> asker) {
    boolean owed = modelVote.askers.get(asker);
    String about = asker + " about " + modelVote.name();
    if (modelVote.vote != null) {
      FairnessActions.willIf(
          owed, actions, "tell " + about, context -> tell(modelVote, asker, context));
    } else {
      boolean due = owed && (modelVote.challenged || !castable);
      FairnessActions.willIf(
          due, actions, "refuse " + about, context -> tell(modelVote, asker, context));
    }
    if (asker.face().equals(Shard.CLIENT) && modelVote.mayBeAbridged()) {
      actions.mishap(
          "lose the results, and tell " + about,
          it -> modelVote.tellForgotten(asker, splitLineage, it));
    }
    if ((held.isEmpty() || modelVote.attemptId.stamp() < held.firstKey().attempt().stamp())
        && modelWatermarks.othersAreSettledPast(modelVote.attemptId, splitLineage)) {
      actions.mishap(
          "forget, and tell " + about,
          context -> forget(modelVote, splitLineage.slots, asker, context));
    }
    if (mayCollect(modelVote, asker)) {
      var own = new SlotRange(modelVote.slot, modelVote.slot);
      actions.mishap(
          "collect, and tell " + about, context -> forget(modelVote, own, asker, context));
    }
  }

  /**
   * Only a peer can be left in doubt for good, and only while its own part is undecided. A
   * coordinator names no slots, so it may be told that a vote which was never kept is forgotten.
   */
  private boolean mayCollect(ModelVote modelVote, Ref<?> asker) {
    if (held.containsKey(modelVote.name())) {
      return false;
    }
    if (asker.face().equals(PeerShard.SHARD)) {
      return modelVote.appealed != null && othersAreClear(modelVote, modelVote.appealed);
    }
    return !isKeptForPeers(modelVote) || othersAreClear(modelVote, modelVote.prepare.slots());
  }

  private static boolean isKeptForPeers(ModelVote modelVote) {
    return modelVote.vote != null
        && !(modelVote.vote instanceof Vote.No)
        && modelVote.prepare != null;
  }

  private boolean othersAreClear(ModelVote modelVote, List<Integer> slots) {
    return slots.stream()
        .allMatch(
            it -> it == modelVote.slot || modelDecidedRanges.isClear(modelVote.attemptId, it));
  }

  private void offerAging(Actions actions) {
    for (ModelShard modelShard : splitLineage.among(actions)) {
      if (modelShard.voteEvaluator != null
          && modelShard.voteEvaluator.generation() < lastGeneration) {
        actions.mishap("age shard " + modelShard.shard, _ -> age(modelShard));
      }
      for (long until : openDeadlines(modelShard, Long.MIN_VALUE)) {
        actions.may(
            "expire deadline " + until + " on shard " + modelShard.shard,
            _ -> expire(modelShard, until));
      }
    }
    for (Bytes id : actions.among(Bytes.class, shardContents.ids.keys())) {
      ShardContents.IdRecord idRecord = shardContents.ids.get(id);
      ModelShard owner = splitLineage.ownerOf(Slots.of(id));
      if (owner.voteEvaluator.mayForget(id, idRecord.generation())) {
        actions.may(
            "forget id " + id,
            _ -> {
              shardContents.ids.remove(id);
              expire(owner, TransactionIds.deadlineOf(id));
            });
      }
    }
  }

  /**
   * A key ends by a transaction of the shard's own, when that commutes with the undecided ones.
   * Clocks may show any time, so this may happen at any time. Checks with set clocks say when.
   */
  private void offerEnds(Actions actions) {
    for (Bytes key : actions.among(Bytes.class, shardContents.expiring)) {
      var end = new Subtransaction(Optional.empty(), Expiry.endOf(key, shardContents::cell));
      HeldVote vote = judged(end, true);
      if (Expiry.awaitedBy(key, shardContents::cell).isEmpty()
          && VoteCommutativity.mayJoin(vote, heldByKey::at, shardContents)) {
        actions.may("end " + key, _ -> end(vote));
      }
    }
  }

  private void end(HeldVote vote) {
    shardContents.commit(
        vote, (key, flips) -> modelQueries.surveys().forEach(it -> it.wrote(key, flips)));
    modelQueries.lookAfter(vote.part(), this::certainVote);
  }

  /** The vote on a part, unless it depends on how the undecided attempts end, or upsets them. */
  private Optional<Vote> commutingVote(Subtransaction subtransaction, boolean writes) {

    KeyIndex<SubtransactionId, HeldVote> others =
        writes || subtransaction.claim().isPresent() ? heldByKey : toldByKey;
    return Optional.of(judged(subtransaction, writes))
        .filter(newcomer -> VoteCommutativity.mayJoin(newcomer, others::at, shardContents))
        .map(HeldVote::vote);
  }

  private HeldVote judged(Subtransaction subtransaction, boolean writes) {
    VoteEvaluator voteEvaluator = splitLineage.ownerOf(subtransaction.slot()).voteEvaluator;
    Vote vote = shardContents.vote(subtransaction, voteEvaluator);
    return new HeldVote(
        subtransaction.completedBy(vote), voteEvaluator, vote, writes && vote instanceof Vote.Yes);
  }

  /** Whether a vote that is no refusal could be cast now. */
  private boolean isCastable(ModelVote modelVote) {
    return modelVote.vote == null
        && modelVote.prepare != null
        && modelVote.prepare.part().slots().noneMatch(slot -> isSealed(modelVote.attemptId, slot))
        && commutingVote(modelVote.prepare.part(), true).isPresent();
  }

  /** What a read would be told now, if that is certain. */
  private Optional<Vote> certainVote(Subtransaction subtransaction) {
    return commutingVote(subtransaction, false);
  }

  private void hold(SubtransactionId name, HeldVote vote) {
    held.put(name, vote);
    heldByKey.add(vote.part(), name, vote);
  }

  private void cast(ModelVote modelVote) {
    HeldVote vote = judged(modelVote.prepare.part(), true);
    modelVote.vote = vote.vote();
    if (!(modelVote.vote instanceof Vote.No)) {
      hold(modelVote.name(), vote);
      if (modelVote.prepare.slots().size() == 1) {
        decide(modelVote, true);
      }
    }
  }

  private void decide(ModelVote modelVote, boolean commit) {
    SubtransactionId name = modelVote.name();
    HeldVote vote = held.remove(name);
    heldByKey.remove(vote.part(), name);
    toldByKey.remove(vote.part(), name);
    modelVote.peers.clear();
    Collection<ModelScan> surveys = modelQueries.surveys();
    if (commit) {
      shardContents.commit(vote, (key, flips) -> surveys.forEach(it -> it.wrote(name, key, flips)));
    }
    surveys.forEach(modelScan -> modelScan.decided(name));
    modelQueries.lookAfter(vote.part(), this::certainVote);
  }

  /** A read may not go before a vote of an earlier generation: its version would hide the write. */
  private void age(ModelShard modelShard) {
    held.forEach(
        (name, vote) -> {
          if (vote.part().slots().anyMatch(modelShard::owns)) {
            disclose(name);
          }
        });
    change(modelShard, modelShard.voteEvaluator.older(), _ -> true);
  }

  /** The model reads no clock, so it may agree with any coordinator that a deadline has passed. */
  private static SortedSet<Long> openDeadlines(ModelShard modelShard, long fromMillis) {
    return modelShard.voteEvaluator == null
        ? Collections.emptySortedSet()
        : modelShard.deadlines.tailSet(
            Math.max(fromMillis, modelShard.voteEvaluator.expiredBelowMillis()));
  }

  private void expire(ModelShard modelShard, long untilMillis) {
    change(
        modelShard, modelShard.voteEvaluator.expiring(untilMillis), it -> it.claim().isPresent());
    modelShard.deadlines.headSet(modelShard.voteEvaluator.expiredBelowMillis()).clear();
  }

  private void disclose(SubtransactionId name) {
    HeldVote vote = held.get(name);
    if (vote != null) {
      toldByKey.add(vote.part(), name, vote);
    }
  }

  private void change(
      ModelShard modelShard, VoteEvaluator next, Predicate<Subtransaction> affected) {
    modelShard.voteEvaluator = next;
    modelQueries.look(affected, this::certainVote);
  }

  private void tell(ModelVote modelVote, Ref<?> asker, ModelContext context) {
    modelVote.tell(asker, splitLineage, context);
    disclose(modelVote.name());
    // A seal on any of the part's slots refuses it, so its client has to hear of that one too.
    IntStream slots =
        modelVote.prepare == null ? IntStream.of(modelVote.slot) : modelVote.prepare.part().slots();
    long sealedBelow = slots.mapToLong(modelWatermarks::sealedBelow).max().orElseThrow();
    if (asker.face().equals(Shard.CLIENT) && modelVote.attemptId.stamp() < sealedBelow) {
      modelHints.owe(asker.as(Shard.CLIENT), new Shard.Sealed(sealedBelow));
    }
  }

  private void forget(ModelVote modelVote, SlotRange sealed, Ref<?> asker, ModelContext context) {
    modelWatermarks.seal(sealed, modelVote.attemptId.stamp() + 1);
    modelVote.tellForgotten(asker, splitLineage, context);
    if (asker.face().equals(Shard.CLIENT)) {
      modelHints.owe(
          asker.as(Shard.CLIENT), new Shard.Sealed(modelWatermarks.sealedBelow(modelVote.slot)));
    }
  }

  /** Only the owner has to answer, but a former owner's deposed leader may repeat a vote. */
  private ModelVote ask(ModelShard modelShard, AttemptId attemptId, int slot, Ref<?> asker) {
    Require.ofSender(splitLineage.slots.contains(slot), "requests follow a map that was once true");
    ModelVote modelVote = ballot(new SubtransactionId(attemptId, slot));
    modelVote.askers.merge(
        asker, serves(modelShard, IntStream.of(slot), asker), Boolean::logicalOr);
    modelWatermarks.saw(attemptId);
    return modelVote;
  }

  private ModelVote ballot(SubtransactionId name) {
    if (ballots.get(name.attempt()) == null) {
      ballots.put(name.attempt(), new TreeMap<>());
    }
    return ballots
        .get(name.attempt())
        .computeIfAbsent(name.slot(), _ -> new ModelVote(name, pasts));
  }

  private SortedMap<Integer, ModelVote> ballotsOn(AttemptId attemptId) {
    return Objects.requireNonNullElse(ballots.get(attemptId), Collections.emptySortedMap());
  }

  private void survey(
      ModelShard modelShard,
      AttemptId name,
      Shard.Request request,
      int slot,
      Ref<Shard.Reply> client) {
    if (serves(modelShard, IntStream.of(slot), client)) {
      var awaited = new TreeMap<>(held);
      awaited.values().removeIf(vote -> !vote.part().holdsUp(request));
      modelQueries.add(name, request, client, new ModelScan(awaited, splitLineage.bygoneSpans()));
    }
  }

  /** Whether a member owns all these slots. If not, it owes the asker a route. */
  private boolean serves(ModelShard modelShard, IntStream slots, Ref<?> asker) {
    modelHints.meet(asker);
    OptionalInt gone = slots.filter(slot -> !modelShard.owns(slot)).findFirst();
    gone.ifPresent(
        slot ->
            splitLineage
                .routeFrom(modelShard, slot)
                .ifPresent(route -> modelHints.reroute(asker, route)));
    return gone.isEmpty();
  }

  private boolean isSealed(AttemptId attemptId, int slot) {
    return attemptId.stamp() < modelWatermarks.sealedBelow(slot);
  }

  private long oldestUndecidedStamp(SlotRange slotRange) {
    return held.entrySet().stream()
        .filter(entry -> entry.getValue().touches(slotRange))
        .mapToLong(entry -> entry.getKey().attempt().stamp())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private List<ModelVote> undecided(AttemptId attemptId) {
    return ballotsOn(attemptId).values().stream()
        .filter(it -> held.containsKey(it.name()))
        .toList();
  }
}
