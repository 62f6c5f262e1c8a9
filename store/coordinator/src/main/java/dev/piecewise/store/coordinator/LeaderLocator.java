package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;

/**
 * The way to one shard's leader. When the leader falls silent or steps down, all the replicas are
 * asked who leads, and only one that names itself is believed. Following hearsay would bounce every
 * waiting request between a dead leader and the followers that still believe in it.
 */
final class LeaderLocator {
  /** For how long a vote shows that the shard has a quorum: from one batch to the next. */
  private static final long QUORUM_MILLIS = 50;

  /**
   * The same for a transaction. Among 256 shards, a coordinator of 50 a second seldom needs a
   * check.
   */
  private static final long LATELY_SECONDS = 10;

  private static final int UNKNOWN = Integer.MAX_VALUE;

  private final CoordinatorSettings coordinatorSettings;
  private ShardMap.Owner owner;
  private Ref<Shard.Request> leader;

  /** How many ticks the search for a leader has lasted, from 1; or 0 if there is no search. */
  private int searchTicks;

  /** Whether {@link #leader} said that it does not lead, and so has dropped what it was sent. */
  private boolean denied;

  /** While above 0, silence starts no search: the leader has just spoken, and is merely slow. */
  private int vouchedTicks;

  /** While above 0, nothing new is sent. */
  private int pausedTicks;

  /** Until when, in elapsed time, a batch may use this shard without a {@link QuorumCheck}. */
  private long quorumUntilMillis = Long.MIN_VALUE;

  /** By the clock of attempts' names, which costs no reading of its own. */
  private long votedAtSeconds;

  /** How long its quicker votes have lately taken, which is its distance and its disk. */
  private int voteTicks;

  /** The quickest answer of this leader, or {@link #UNKNOWN}. No queue can lengthen it. */
  private int leastTicks = UNKNOWN;

  LeaderLocator(ShardMap.Owner owner, CoordinatorSettings coordinatorSettings) {
    this.coordinatorSettings = coordinatorSettings;
    this.owner = owner;
    this.leader = Shard.at(owner.nodes().getFirst(), owner.shard());
  }

  int shard() {
    return owner.shard();
  }

  int leaderNode() {
    return leader.node();
  }

  void send(Shard.Request request, Context context) {
    context.send(leader, request);
  }

  /**
   * Whether a new attempt may start. One that waited for this shard would meanwhile hold keys in
   * the others.
   */
  boolean isOpen() {
    return !denied && searchTicks <= 1 && pausedTicks == 0;
  }

  boolean isSearching() {
    return searchTicks > 0;
  }

  boolean isSoughtFor(int ticks) {
    return searchTicks > ticks;
  }

  /** Whether it has had no leader for longer than an election usually takes. */
  boolean isAway() {
    return isSoughtFor(coordinatorSettings.resendTicks());
  }

  void showedQuorum(long nowMillis) {
    quorumUntilMillis = nowMillis + QUORUM_MILLIS;
  }

  boolean hasJustShownQuorum(long nowMillis) {
    return nowMillis < quorumUntilMillis;
  }

  void voted(long nowSeconds) {
    votedAtSeconds = nowSeconds;
  }

  /** Takes the time of a vote, or of a delegate's answer. */
  void answeredAfter(int afterTicks) {
    int ticks = Math.min(afterTicks, coordinatorSettings.patienceTicks() / 6);
    voteTicks = Math.min(ticks, Math.ceilDiv(voteTicks + ticks, 2));
    leastTicks = Math.min(leastTicks, ticks);
  }

  /** What its distance adds to each limit on its answers' time. It is 0 within a data centre. */
  int distanceTicks() {
    return leastTicks == UNKNOWN || leastTicks <= 1 ? 0 : leastTicks * 3 / 2;
  }

  /** Whether a call that has waited for so long is no later than is usual for this shard. */
  boolean isUsualWait(int ticks) {
    return ticks < coordinatorSettings.quietTicks() + voteTicks * 3 / 2;
  }

  boolean hasVotedLately(long nowSeconds) {
    return Math.abs(nowSeconds - votedAtSeconds) < LATELY_SECONDS;
  }

  boolean isDown() {
    return searchTicks > coordinatorSettings.downTicks();
  }

  boolean needsTicks() {
    return searchTicks > 0 || vouchedTicks > 0 || pausedTicks > 0;
  }

  /** What was sent to a replica that is gone is lost, so the next leader must hear it again. */
  void moveTo(ShardMap.Owner newOwner) {
    boolean left =
        owner.nodes().contains(leader.node()) && !newOwner.nodes().contains(leader.node());
    owner = newOwner;
    if (left) {
      leader = leader.on(owner.nodes().getFirst());
      denied = true;
      searchTicks = 1;
    }
  }

  void pause() {
    pausedTicks = coordinatorSettings.quietTicks();
  }

  void noteSilence(Context context) {
    if (vouchedTicks == 0 && searchTicks == 0) {
      searchTicks = 1;
      probe(context);
    }
  }

  /** Takes a replica's word, and tells whether the waiting requests must be sent again. */
  boolean hear(Shard.Leader hint, int patienceFactor, Context context) {
    boolean fromLeader = hint.node() == leader.node();
    // A leader that wakes from a pause answers old probes before it learns that it is deposed.
    if (hint.leader() == hint.node() && (fromLeader || isSearching())) {
      // After a cut, parts that stayed lost would leave the others holding their keys.
      boolean resend =
          denied || !fromLeader || isSoughtFor(patienceFactor * coordinatorSettings.resendTicks());
      leastTicks = fromLeader ? leastTicks : UNKNOWN;
      leader = leader.on(hint.node());
      denied = false;
      searchTicks = 0;
      vouchedTicks =
          resend ? 0 : Math.ceilDiv(patienceFactor, 2) * coordinatorSettings.resendTicks();
      return resend;
    }
    if (fromLeader && !denied) {
      denied = true;
      searchTicks = Math.max(searchTicks, 1);
      probe(context);
    }
    boolean newcomer = hint.leader() != Shard.NO_LEADER && !owner.nodes().contains(hint.leader());
    if (isSearching() && newcomer && owner.nodes().contains(hint.node())) {
      probe(hint.leader(), context);
    }
    return false;
  }

  void tick(int patienceFactor, Context context) {
    vouchedTicks = Math.max(0, vouchedTicks - 1);
    pausedTicks = Math.max(0, pausedTicks - 1);
    if (!isSearching()) {
      return;
    }
    searchTicks++;
    int period = patienceFactor * coordinatorSettings.resendTicks();
    if (searchTicks > coordinatorSettings.downTicks() + period) {
      searchTicks = coordinatorSettings.downTicks() + 1;
    }
    // A replica that was asked tells of the next leader by itself, so this is only against loss.
    if ((searchTicks == 2 && patienceFactor == 1) || searchTicks % period == 0) {
      probe(context);
    }
  }

  private void probe(Context context) {
    owner.nodes().forEach(node -> probe(node, context));
  }

  private void probe(int node, Context context) {
    context.send(leader.on(node), new Shard.Probe(context.self(Shard.CLIENT)));
  }
}
