package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a modelled lineage knows of one part of an attempt. */
final class ModelVote {
  final AttemptId attemptId;
  final int slot;

  /** Null until it arrives. */
  Shard.Prepare prepare;

  /** The slots of all the parts, or null until an appeal names them. */
  List<Integer> appealed;

  /** Whether someone has asked for a refusal. */
  boolean challenged;

  /** Null until it is cast. Refusals are all alike here: the reason is chosen when it is told. */
  Vote vote;

  /** The stances of the other parts, by slot, while the vote is held. */
  final SortedMap<Integer, VoteKind> peers = new TreeMap<>();

  /** Everyone who asked for the vote, and whether they are owed an answer. */
  final SortedMap<Ref<?>, Boolean> askers = new TreeMap<>(ByName.INSTANCE);

  /** Null until it hears another vote on a wide attempt. It outlasts the decision. */
  private ModelAnnouncement announcement;

  ModelVote(SubtransactionId name, List<InitialShardState> pasts) {
    attemptId = name.attempt();
    slot = name.slot();
    for (InitialShardState initialShardState : pasts) {
      vote = vote == null ? initialShardState.voteOn(name) : vote;
    }
  }

  SubtransactionId name() {
    return new SubtransactionId(attemptId, slot);
  }

  /**
   * Whether a request is the first, or like it. One from the {@link InitialShardState} has lost its
   * client, and has its receipt filled in.
   */
  boolean agreesWith(Shard.Prepare next) {
    return prepare == null
        || prepare.equals(next)
        || prepare.equals(
            new Shard.Prepare(
                attemptId, next.age(), next.slots(), next.part().completedBy(vote), null));
  }

  /** Takes another part's stance, and tells whether that decides the attempt. */
  boolean hear(int other, VoteKind voteKind) {
    if (other == slot) {
      return false;
    }
    peers.put(other, voteKind);
    return voteKind == VoteKind.NO || peers.size() == prepare.slots().size() - 1;
  }

  /** A replica that has missed the decision still counts the votes. */
  void collect(PeerShard.VoteReport report) {
    if (prepare != null && PeerShard.isWide(prepare.slots())) {
      announcement = announcement == null ? new ModelAnnouncement() : announcement;
      announcement.hear(report);
    }
  }

  /** Tells the vote, which is a refusal if there was none. */
  void tell(Ref<?> asker, SplitLineage splitLineage, ModelContext context) {
    vote = vote == null ? Vote.Refused.CONFLICT : vote;
    askers.put(asker, false);
    LogDependency position = splitLineage.anyPosition(slot, context);
    if (asker.face().equals(PeerShard.SHARD)) {
      var voteReport = new PeerShard.VoteReport(attemptId, slot, VoteKind.of(vote), position);
      splitLineage.send(asker.as(PeerShard.SHARD), voteReport, context);
    } else {
      Vote told = vote instanceof Vote.Refused ? context.choose(refusals()) : vote;
      context.send(asker.as(Shard.CLIENT), new Shard.Voted(attemptId, slot, told, position));
    }
  }

  private List<Vote> refusals() {
    return prepare != null && prepare.mayAwaitFunds()
        ? List.of(Vote.Refused.CONFLICT, Vote.Refused.BUSY, Vote.Refused.LACKS_FUNDS)
        : List.of(Vote.Refused.CONFLICT, Vote.Refused.BUSY);
  }

  /** A shard need not log the values that it has read for an attempt across shards. */
  boolean mayBeAbridged() {
    return vote != null && vote.showsValues() && prepare != null && prepare.slots().size() > 1;
  }

  void tellForgotten(Ref<?> asker, SplitLineage splitLineage, ModelContext context) {
    askers.put(asker, false);
    if (asker.face().equals(PeerShard.SHARD)) {
      splitLineage.send(
          asker.as(PeerShard.SHARD), new PeerShard.Forgotten(attemptId, slot), context);
    } else {
      context.send(asker.as(Shard.CLIENT), new Shard.Forgotten(attemptId, slot));
    }
  }

  /** A shard may ask even after a decision, since a leader that dies takes its decisions along. */
  void offerResolution(Actions actions, boolean held, SplitLineage splitLineage) {
    if (vote == null || vote instanceof Vote.No || prepare == null) {
      return;
    }
    if (announcement != null) {
      announcement.offer(actions, this, splitLineage);
    }
    for (int other : actions.among(Integer.class, prepare.slots())) {
      if (other != slot) {
        String name = "resolve " + name() + " by slot " + other;
        boolean needed = held && !peers.containsKey(other);
        FairnessActions.willIf(
            needed, actions, name, context -> resolve(other, splitLineage, context));
        actions.mishap(
            name + " anyhow", context -> resolveAnyhow(other, false, splitLineage, context));

        actions.mishap(name + " on appeal", it -> resolveAnyhow(other, true, splitLineage, it));
      }
    }
  }

  private void resolve(int other, SplitLineage splitLineage, ModelContext context) {
    Ref<PeerShard.Message> asker = splitLineage.modelRoutes.owner(slot, context);
    var queryVote = new PeerShard.QueryVote(attemptId, other, false, asker);
    splitLineage.send(splitLineage.modelRoutes.owner(other, context), queryVote, context);
  }

  /** Any shard that has inherited the part may ask, by any map. */
  private void resolveAnyhow(
      int other, boolean appeals, SplitLineage splitLineage, ModelContext context) {
    int shard = splitLineage.anyOwner(context).shard;
    Ref<PeerShard.Message> asker = splitLineage.modelRoutes.replica(shard, context);
    var queryVote = new PeerShard.QueryVote(attemptId, other, context.chooseBoolean(), asker);
    PeerShard.Message question =
        appeals ? new PeerShard.QueryVoteWithSlots(queryVote, prepare.slots()) : queryVote;
    splitLineage.send(
        splitLineage.modelRoutes.anyOwner(List.of(other), context), question, context);
  }

  /** Puts references in some fixed order. */
  enum ByName implements Comparator<Ref<?>> {
    INSTANCE;

    @Override
    public int compare(Ref<?> one, Ref<?> other) {
      if (one.node() != other.node()) {
        return Integer.compare(one.node(), other.node());
      }
      int byName = one.name().compareTo(other.name());
      return byName != 0 ? byName : one.face().name().compareTo(other.face().name());
    }
  }
}
