package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The attempts that hold keys here, until their coordinator or the other parts' votes decide them.
 *
 * <p>A decision follows from the votes, which are durable. So it is written without haste, and a
 * leader that loses it just leaves its successor to find it out again.
 */
final class PreparedTransactions {
  /** Reminds that a node with a coordinator seems to be down. */
  record Suspected(int node) {}

  /** Each may have a thousand keys, and a list of them has to fit one message. */
  private static final int ORPHANS_LISTED = 8;

  /** After so many questions in vain, a question is late, and may name the attempt's slots. */
  private static final int EARLY_ASKINGS = 3;

  /**
   * If no {@link BackupCoordinator} tells the decision, each part asks all the others, so the
   * questions grow with the square of an attempt's width. A part therefore waits once more for
   * every so many peers that it has yet to hear from. Else a backlog that delays a few wide
   * attempts would grow by their questions, and delay the next. For the same reason a shard asks
   * about one such attempt at a time.
   */
  private static final int PEERS_PER_WAIT = PeerShard.NARROW_PEERS;

  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final RowCache rowCache;
  private final CommittedVotes committedVotes;
  private final Keyspace keyspace;
  private final LockManager lockManager;
  private final DeferredVoteReplies deferredVoteReplies;
  private final ShardAdmission shardAdmission;
  private final ExpansionThrottle expansionThrottle;
  private final ParticipantSettings.Patience patience;

  private final VoteQueryBudget queryBudget;

  /** In the order of their votes. */
  private final Map<AttemptId, Holder> holders = new LinkedHashMap<>();

  /**
   * The holders that are known to commit, and wait for the {@link ExpansionThrottle}. To all else
   * they are undecided, as if the decision were still on its way. Their votes count as told, since
   * a backup may have announced the commit.
   */
  private final SequencedSet<AttemptId> throttled = new LinkedHashSet<>();

  /** Until the next wide attempt may be asked about. */
  private int quietPatrols;

  /** The one that it keeps quiet for, or null. Its decision shows that the peers keep up. */
  private AttemptId askedAbout;

  /** The nodes whose coordinators still owed a decision at the last patrol. */
  private Set<Integer> watched = Set.of();

  private static final class Holder {
    final PendingRequest pendingRequest;
    final VoteEvaluator voter;
    final int rowNumber;
    final boolean votedYes;

    /** Whether its vote is on record with values that are worth dropping. */
    final boolean keepsValues;

    /** Null unless it is one. A new leader is none, since the other parts have mostly decided. */
    final BackupCoordinator backup;

    /** What the other parts have said, by slot. */
    Map<Integer, VoteKind> peerVotes = Map.of();

    /** The gap between the last two askings, in patrols; 0 until the peers are first asked. */
    int gap;

    int patrolsLeft;
    int askings;

    /** Whether another part's vote has been forgotten, so that asking cannot decide it. */
    boolean orphaned;

    Holder(PendingRequest pendingRequest, VoteEvaluator voter, int rowNumber, int patrols) {
      this.pendingRequest = pendingRequest;
      this.voter = voter;
      this.rowNumber = rowNumber;
      Vote vote = pendingRequest.voteRow.vote().orElse(Vote.Refused.CONFLICT);
      votedYes = vote instanceof Vote.Yes;
      keepsValues = vote.resultBytes() > ShardRow.OVERHEAD_BYTES && vote.showsValues();
      backup =
          BackupCoordinator.of(pendingRequest.attemptId, pendingRequest.slots, pendingRequest.slot)
              .filter(_ -> pendingRequest.client != null)
              .orElse(null);
      patrolsLeft =
          backup == null ? patrols * width() : backup.patrolsBeforeAsking(width(), patrols);
    }

    /** For how many patrols it lets others go first once the coordinator is suspected. */
    int patrolsAfterSuspicion() {
      return Math.min(width() - 1, backup == null ? Integer.MAX_VALUE : backup.rank());
    }

    void waitFor(int patrols) {
      patrolsLeft = patrols * width();
    }

    int width() {
      int unheard = pendingRequest.slots.size() - 1 - peerVotes.size();
      return Math.max(1, Math.ceilDiv(unheard, PEERS_PER_WAIT));
    }

    /** Whether it would have asked by now, but for other wide attempts. */
    boolean awaitsItsTurn() {
      return patrolsLeft <= 0;
    }
  }

  PreparedTransactions(
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      RowCache rowCache,
      CommittedVotes committedVotes,
      Keyspace keyspace,
      LockManager lockManager,
      DeferredVoteReplies deferredVoteReplies,
      ShardAdmission shardAdmission,
      ExpansionThrottle expansionThrottle,
      ParticipantSettings participantSettings) {
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.rowCache = rowCache;
    this.committedVotes = committedVotes;
    this.keyspace = keyspace;
    this.lockManager = lockManager;
    this.deferredVoteReplies = deferredVoteReplies;
    this.shardAdmission = shardAdmission;
    this.expansionThrottle = expansionThrottle;
    patience = participantSettings.patience();
    queryBudget = new VoteQueryBudget(patience);
  }

  Set<AttemptId> undecided() {
    return holders.keySet();
  }

  List<AttemptId> awaitedBy(Shard.Request survey) {
    return holders.values().stream()
        .filter(holder -> holder.pendingRequest.subtransaction.holdsUp(survey))
        .map(holder -> holder.pendingRequest.attemptId)
        .toList();
  }

  /** How many of the undecided attempts the peer shards have been asked about, or soon are. */
  int inDoubt() {
    return (int) holders.values().stream().filter(it -> it.gap > 0 || it.awaitsItsTurn()).count();
  }

  int orphaned() {
    return (int) holders.values().stream().filter(holder -> holder.orphaned).count();
  }

  /** The attempts that an earlier leader left, or that some shard may have forgotten. */
  int possibleOrphans(long forgottenBelow) {
    return (int)
        holders.values().stream()
            .filter(
                it ->
                    it.orphaned
                        || it.pendingRequest.client == null
                        || it.pendingRequest.attemptId.stamp() < forgottenBelow)
            .count();
  }

  List<Reconciliation.Orphan> oldestOrphans() {
    return holders.values().stream()
        .filter(holder -> holder.orphaned)
        .limit(ORPHANS_LISTED)
        .map(this::describe)
        .toList();
  }

  List<Participant.InDoubt> oldestInDoubt(int most) {
    return holders.values().stream()
        .filter(it -> it.gap > 0 || it.awaitsItsTurn())
        .limit(most)
        .map(
            holder -> {
              Reconciliation.Orphan it = describe(holder);
              List<Integer> awaited =
                  it.slots().stream()
                      .filter(
                          slot -> !slotOwnership.owns(slot) && !holder.peerVotes.containsKey(slot))
                      .toList();
              return new Participant.InDoubt(it.id(), it.keys(), awaited);
            })
        .toList();
  }

  /** The client's id, if the attempt holds keys here and its part claims or names one. */
  Optional<Bytes> idOf(AttemptId attemptId) {
    Holder holder = holders.get(attemptId);
    return holder == null ? Optional.empty() : holder.pendingRequest.transactionId();
  }

  long oldestStamp() {
    return holders.keySet().stream().mapToLong(AttemptId::stamp).min().orElse(Long.MAX_VALUE);
  }

  /** The least stamp from which on nothing below the given one is undecided. */
  long decidedFrom(long below) {
    return holders.keySet().stream()
            .mapToLong(AttemptId::stamp)
            .filter(stamp -> stamp < below)
            .max()
            .orElse(-1)
        + 1;
  }

  /** Writes the row of a request that was just voted on, and returns its number. */
  int log(PendingRequest pendingRequest) {
    int rowNumber = committedVotes.takeRowNumber();
    writePipeline.putLast(RowKeys.undecided(rowNumber), rowOf(pendingRequest, keyspace.judge()));
    return rowNumber;
  }

  /** Holds the keys of that request. */
  void await(PendingRequest pendingRequest, int rowNumber) {
    hold(pendingRequest, keyspace.judge(), rowNumber);
  }

  /** Holds an earlier leader's keys again. Its decision has probably gone to that leader. */
  void recover(RowTask.Recovery recovery, Context context) {
    context.mark("recovered an undecided attempt");
    committedVotes.keepRowNumber(recovery.rowNumber());
    CachedRow voteRow = recovery.request().voteRow;
    if (voteRow.vote().isEmpty() && recovery.undecided().yes().isPresent()) {
      recovery.request().embeddedVote = recovery.undecided().yes().get();
      rowCache.show(voteRow, recovery.undecided().vote().orElseThrow());
    }
    askInTurn(
        hold(recovery.request(), recovery.undecided().judge(), recovery.rowNumber()), context);
  }

  /**
   * A coordinator that has sent its decision, or left it to a backup, asks for no results again.
   * The vote itself may have to stay for long, if a shard that it names goes out.
   */
  void dropResults(AttemptId attemptId, Context context) {
    Holder holder = holders.get(attemptId);
    if (holder != null && holder.keepsValues) {
      context.mark("dropped the results of a decided vote");
      CachedRow row = holder.pendingRequest.voteRow;
      rowCache.put(row, new ShardRow.AbridgedVote(holder.pendingRequest.slots, row.idOfVote()));
    }
  }

  void decide(AttemptId attemptId, boolean commit, Context context) {
    Holder holder = holders.get(attemptId);
    if (holder != null
        && commit
        && holder.votedYes
        && !expansionThrottle.admitDecided(holder.pendingRequest.expansionBytes(), context)) {
      throttled.add(attemptId);
      deferredVoteReplies.disclose(holder.pendingRequest, context);
      return;
    }
    if (holder != null && !commit && holder.votedYes) {
      writePipeline.commitHistory().addAbort(holder.pendingRequest);
    }
    apply(attemptId, commit, context);
  }

  /** Commits those that have waited for room, as far as there is some now. */
  void commitThrottled(Context context) {
    while (!throttled.isEmpty()) {
      AttemptId first = throttled.getFirst();
      decide(first, true, context);
      if (throttled.contains(first)) {
        return;
      }
    }
  }

  private void apply(AttemptId attemptId, boolean commit, Context context) {
    Holder holder = holders.remove(attemptId);
    if (holder == null) {
      return;
    }
    throttled.remove(attemptId);
    if (holders.isEmpty()) {
      queryBudget.clear();
    } else if (holder.gap > 0) {
      queryBudget.cancel(attemptId, holder.pendingRequest.slots);
    }
    PendingRequest decided = holder.pendingRequest;
    // A deposed leader may have declined what its successor voted for.
    boolean applied = commit && holder.votedYes && commit(holder, context);
    // A vote that the open write casts must keep its place among that write's changes.
    if (applied
        && decided.embeddedVote != null
        && decided.replyWrite != writePipeline.nextWrite()) {
      committedVotes.add(holder.rowNumber, CommittedYes.of(rowOf(decided, holder.voter)), context);
    } else {
      giveVoteARow(decided);
      if (applied) {
        writePipeline.commitHistory().add(decided);
      }
      committedVotes.deleteRow(holder.rowNumber);
    }
    writePipeline.endOfStep(context);
    deferredVoteReplies.release(holder.pendingRequest, context);
    lockManager.release(holder.pendingRequest);
    shardAdmission.finish(holder.pendingRequest);
    if (attemptId.equals(askedAbout)) {
      endQuiet(context);
    }
  }

  private static ShardRow.Prepared rowOf(PendingRequest holder, VoteEvaluator voter) {
    return new ShardRow.Prepared(
        holder.attemptId,
        holder.rank.age(),
        holder.slots,
        holder.subtransaction,
        voter,
        Optional.ofNullable(holder.embeddedVote));
  }

  private void giveVoteARow(PendingRequest holder) {
    if (holder.embeddedVote != null) {
      holder.embeddedVote = null;
      rowCache.put(holder.voteRow, holder.voteRow.get());
    }
  }

  /** Leaves no vote and no history only in a numbered row, which a split's child may not get. */
  void emptyNumberedRows() {
    holders.values().forEach(holder -> giveVoteARow(holder.pendingRequest));
    committedVotes.packAll();
  }

  void force(Reconciliation.ForceDecision order, Context context) {
    context.mark(order.commit() ? "was forced to commit" : "was forced to abort");

    apply(order.attempt(), order.commit(), context);
  }

  /** A decline waits for all the votes just as a yes does, so that all were true together. */
  void heard(PeerShard.VoteReport voteReport, Context context) {
    answeredBy(voteReport.slot(), context);
    AttemptId attemptId = voteReport.attempt();
    Holder holder = holders.get(attemptId);
    if (holder == null) {
      return;
    }
    holder.peerVotes = holder.peerVotes.isEmpty() ? new HashMap<>() : holder.peerVotes;
    holder.peerVotes.put(voteReport.slot(), voteReport.stance());
    if (holder.backup != null) {
      holder.backup.heard(voteReport);
    }
    if (voteReport.stance() == VoteKind.NO
        || holder.peerVotes.size() == holder.pendingRequest.slots.size() - 1) {
      boolean commit = holder.peerVotes.values().stream().allMatch(VoteKind.YES::equals);
      context.mark(commit ? "resolved to commit" : "resolved to abort");
      // A wound's first question is no sign that the coordinator is gone.
      if (holder.backup != null
          && holder.askings > (holder.pendingRequest.wounded ? 1 : 0)
          && !throttled.contains(attemptId)) {
        announce(holder, voteReport, commit && holder.votedYes, context);
      }
      decide(attemptId, commit, context);
    }
  }

  private void announce(Holder holder, PeerShard.VoteReport last, boolean commit, Context context) {
    context.mark("announced a decision");
    int own = holder.pendingRequest.slot;
    Shard.Decide decide = holder.backup.decision(last, commit, own, writePipeline.position());
    for (int slot : holder.pendingRequest.slots) {
      if (slot != own) {
        ShardMap.Owner peer = slotOwnership.map().ownerOf(slot);
        for (int node : peer.nodes()) {
          writePipeline.sendOnceDurable(Shard.at(node, peer.shard()), decide);
        }
      }
    }
  }

  /** A deposed leader may hear this in a healthy cluster, so it only takes note. */
  void heardForgotten(AttemptId attemptId, int slot, Context context) {
    answeredBy(slot, context);
    Holder holder = holders.get(attemptId);
    if (holder != null && !holder.orphaned) {
      context.mark("found an orphaned attempt");
      holder.orphaned = true;
    }
  }

  /** Someone is about to be told the vote on an attempt, which may hold keys here. */
  void disclose(AttemptId attemptId, Context context) {
    Holder holder = holders.get(attemptId);
    if (holder != null) {
      deferredVoteReplies.disclose(holder.pendingRequest, context);
    }
  }

  boolean holdsBack(AttemptId attemptId) {
    Holder holder = holders.get(attemptId);
    return X.HOLD > 0 && holder != null && holder.pendingRequest.heldBackIn != null;
  }

  void discloseAll(Context context) {
    for (Holder holder : holders.values()) {
      deferredVoteReplies.disclose(holder.pendingRequest, context);
    }
  }

  /** The whole of an abridged vote, if this leader cast it and the attempt is undecided. */
  Optional<Vote> unabridged(AttemptId attemptId) {
    return Optional.ofNullable(holders.get(attemptId))
        .map(holder -> holder.pendingRequest.unabridged);
  }

  /** Resolves a holder now, and aborts it if it is still waiting for keys elsewhere. */
  void wound(PendingRequest pendingRequest, Context context) {
    context.mark("wounded a younger holder");
    pendingRequest.wounded = true;
    askPeers(holders.get(pendingRequest.attemptId), context);
  }

  /** After a split, a decision goes to one side only. So the other had better find it out. */
  void hurryStrays(Context context) {
    for (Holder holder : holders.values()) {
      if (holder.pendingRequest.slotOutside(slotOwnership.slots()).isPresent()) {
        askInTurn(holder, context);
      }
    }
  }

  /**
   * Asks for the other votes now, if it has not yet. A shard that has split answers with a route.
   */
  void hurry(AttemptId attemptId, Context context) {
    Holder holder = holders.get(attemptId);
    if (holder.gap == 0) {
      askInTurn(holder, context);
    }
  }

  void patrol(Context context) {
    commitThrottled(context);
    askDeferred(queryBudget.patrol(slotOwnership.patienceFactor()), context);
    var awaited = new TreeSet<Integer>();
    for (Holder holder : holders.values()) {
      lockManager.patrol(holder.pendingRequest);
      if (X.HOLD > 0 && holder.pendingRequest.heldBackIn != null) continue;
      if (--holder.patrolsLeft <= 0) {
        askInTurn(holder, context);
      } else if (holder.gap == 0 && slotOwnership.patienceFactor() == 1) {
        // Among many coordinators, the pings would outnumber the votes.
        awaited.add(holder.pendingRequest.client.node());
      }
    }
    if (quietPatrols > 0 && --quietPatrols == 0) {
      endQuiet(context);
    }
    watch(awaited, context);
  }

  /** The timer is slow, or a mere backlog would set every shard asking. This is the quick way. */
  void suspect(int coordinator, Context context) {
    for (Holder holder : holders.values()) {
      if (holder.gap == 0
          && holder.patrolsLeft > holder.patrolsAfterSuspicion()
          && holder.pendingRequest.client.node() == coordinator) {
        context.mark("suspected a coordinator");
        holder.patrolsLeft = holder.patrolsAfterSuspicion();
        if (holder.awaitsItsTurn()) {
          askInTurn(holder, context);
        }
      }
    }
  }

  void watch(Set<Integer> nodes, Context context) {
    watched.stream()
        .filter(node -> !nodes.contains(node))
        .forEach(node -> context.cancel(new Suspected(node)));
    nodes.forEach(node -> context.onSuspicion(node, new Suspected(node)));
    watched = nodes;
  }

  /**
   * After a split, the shard on its other side commits the rest of the part. Returns whether any of
   * it is here.
   */
  private boolean commit(Holder holder, Context context) {
    SlotRange owned = slotOwnership.heldSlots();
    if (holder.pendingRequest.slotOutside(owned).isEmpty()) {
      keyspace.commit(
          holder.pendingRequest, holder.pendingRequest.subtransaction, holder.voter, context);
      return true;
    }
    context.mark("committed across a split");
    Optional<Subtransaction> share = holder.pendingRequest.subtransaction.within(owned);
    share.ifPresent(own -> keyspace.commit(holder.pendingRequest, own, holder.voter, context));
    return share.isPresent();
  }

  private Reconciliation.Orphan describe(Holder holder) {
    PendingRequest pendingRequest = holder.pendingRequest;
    return new Reconciliation.Orphan(
        pendingRequest.attemptId,
        pendingRequest.slots,
        idOf(pendingRequest.attemptId),
        pendingRequest.subtransaction.ops().stream().map(Op::key).distinct().toList(),
        pendingRequest.voteRow.vote().orElseThrow() instanceof Vote.Declined
            || holder.peerVotes.containsValue(VoteKind.DECLINED));
  }

  private Holder hold(PendingRequest pendingRequest, VoteEvaluator voter, int rowNumber) {
    Require.that(
        pendingRequest.spansShards(), "only an attempt across shards waits for a decision");
    var holder = new Holder(pendingRequest, voter, rowNumber, patience.beforeResolving());
    // A wide attempt waits longer already, and its keys stay locked meanwhile.
    int patrolsAmongMany =
        Math.ceilDiv(slotOwnership.patienceFactor(), 2) * patience.beforeResolving();
    holder.patrolsLeft = Math.max(holder.patrolsLeft, patrolsAmongMany);
    Require.that(
        holders.put(pendingRequest.attemptId, holder) == null, "an attempt holds its keys once");
    lockManager.hold(pendingRequest, voter.generation());
    return holder;
  }

  /** A peer that has long been silent may have collected its votes. */
  private PeerShard.Message question(
      PendingRequest pendingRequest, int slot, boolean late, Ref<PeerShard.Message> asker) {
    var queryVote =
        new PeerShard.QueryVote(pendingRequest.attemptId, slot, pendingRequest.wounded, asker);
    return late ? new PeerShard.QueryVoteWithSlots(queryVote, pendingRequest.slots) : queryVote;
  }

  private void endQuiet(Context context) {
    quietPatrols = 0;
    askedAbout = null;
    holders.values().stream()
        .filter(Holder::awaitsItsTurn)
        .min(Comparator.comparingInt(it -> it.patrolsLeft))
        .ifPresent(longestWaiting -> askInTurn(longestWaiting, context));
  }

  private void askInTurn(Holder holder, Context context) {
    if (holder.width() == 1) {
      askPeers(holder, context);
    } else if (quietPatrols == 0) {
      quietPatrols = holder.width();
      askedAbout = holder.pendingRequest.attemptId;
      askPeers(holder, context);
    } else {
      holder.patrolsLeft = Math.min(holder.patrolsLeft, 0);
    }
  }

  private void askPeers(Holder holder, Context context) {
    // Wounds are common, and a shard's first node nearly always leads. If not, a patrol asks all.
    boolean leaderOnly = holder.gap == 0 && holder.pendingRequest.wounded;
    holder.gap = Math.clamp(2L * holder.gap, 1, patience.betweenResolves());
    holder.waitFor(holder.gap);
    holder.askings = Math.min(holder.askings, EARLY_ASKINGS) + 1;
    if (!shardAdmission.hasRoomToResolve()) {
      return;
    }
    PendingRequest pendingRequest = holder.pendingRequest;
    for (int slot : pendingRequest.slots) {
      if (slot != pendingRequest.subtransaction.slot() && !holder.peerVotes.containsKey(slot)) {
        ask(holder, slot, leaderOnly, context);
      }
    }
  }

  private void answeredBy(int slot, Context context) {
    int shard = slotOwnership.map().ownerOf(slot).shard();
    askDeferred(queryBudget.answeredBy(shard, slotOwnership.patienceFactor()), context);
  }

  private void askDeferred(List<VoteQueryBudget.Question> questions, Context context) {
    for (VoteQueryBudget.Question question : questions) {
      if (shardAdmission.hasRoomToResolve()) {
        ask(holders.get(question.attempt()), question.slot(), false, context);
      }
    }
  }

  /** A wound's first question is outside the budget, since an older attempt waits for it. */
  private void ask(Holder holder, int slot, boolean leaderOnly, Context context) {
    PendingRequest pendingRequest = holder.pendingRequest;
    ShardMap.Owner peer = slotOwnership.map().ownerOf(slot);
    if (!leaderOnly
        && !queryBudget.admit(
            peer.shard(), new VoteQueryBudget.Question(pendingRequest.attemptId, slot))) {
      context.mark("deferred a question to a silent shard");
      return;
    }
    boolean late = holder.askings > EARLY_ASKINGS;
    PeerShard.Message resolve = question(pendingRequest, slot, late, context.self(PeerShard.SHARD));
    for (int node : leaderOnly ? peer.nodes().subList(0, 1) : peer.nodes()) {
      writePipeline.sendOnceDurable(PeerShard.at(node, peer.shard()), resolve);
    }
  }
}
