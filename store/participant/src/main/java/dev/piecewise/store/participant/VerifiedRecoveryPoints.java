package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.PositionsByShard;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The recovery points that other shards have {@linkplain RecoveryPointCheck confirmed}, and the
 * messages that wait for that. A leader acts on a position only if its recovery point was verified
 * in this leadership, and since the last rollback check about its shard. A rollback check in turn
 * waits for the leader. So either that check hears of a dependency, or the leader hears that the
 * other shard has begun anew.
 *
 * <p>Nothing here is stored, and it repeats no request by itself. A message that is lost or dropped
 * is sent again or asked for, and then has its request repeated.
 */
final class VerifiedRecoveryPoints {
  /** The subject of all of a split's messages. Only the latest from each shard is kept. */
  private static final String SPLIT = "split";

  private static final int REQUESTS_BEFORE_ASKING_ALL = 2;
  private static final int MANY_SHARDS = 64;

  private final int shard;
  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final String fetcher;
  private final int patience;
  private final PositionsByShard origins = new PositionsByShard();

  /** Each message waits under one of the shards that it needs to hear from. */
  private final Map<Integer, Queue> queues = new TreeMap<>();

  /** For each shard that a vote has had asked in vain so far, the patrols that votes still wait. */
  private final Map<Integer, Integer> expected = new TreeMap<>();

  private long requests;
  private boolean hasAskedAll;

  /** The last request from before a rollback check. */
  private long invalidated;

  private record Report(AttemptId attempt, int slot) {}

  private record Held(Object message, LogDependency origin) {}

  private static final class Queue {
    /** By subject, so that repeats take no room. */
    final Map<Object, Held> held = new LinkedHashMap<>();

    /** Whether the map lacked its shard when it was to be asked. */
    boolean unrouted;

    long lastRequest;
    int patrolsLeft;
  }

  VerifiedRecoveryPoints(
      int shard,
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      String fetcher,
      ParticipantSettings participantSettings) {
    this.fetcher = fetcher;
    this.shard = shard;
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    patience = participantSettings.patience().beforeResolving();
  }

  /** Asks ahead for what the decision on this attempt will need. */
  void expectPeersOf(PendingRequest pendingRequest, Context context) {

    var unheard = new ArrayList<ShardMap.Owner>(0);
    for (int slot : pendingRequest.slots) {
      ShardMap.Owner peer = slotOwnership.map().ownerOf(slot);
      if (peer.shard() != shard
          && !origins.containsKey(peer.shard())
          && expected.putIfAbsent(peer.shard(), patience) == null) {
        unheard.add(peer);
      }
    }
    if (!unheard.isEmpty()) {
      request(unheard, false, context);
      if (!hasAskedAll && requests >= REQUESTS_BEFORE_ASKING_ALL) {
        askAll(context);
      }
    }
  }

  /**
   * A leader that meets many shards would go on asking about one after another, and so add to any
   * backlog. A request is answered only as a whole, so there is one for each node's shards.
   */
  private void askAll(Context context) {
    if (slotOwnership.map().ranges().size() < MANY_SHARDS) {
      return;
    }
    hasAskedAll = true;
    var byNode = new TreeMap<Integer, List<ShardMap.Owner>>();
    for (ShardMap.Owner peer : slotOwnership.map().owners()) {
      if (peer.shard() != shard && !origins.containsKey(peer.shard())) {
        byNode.computeIfAbsent(peer.nodes().getFirst(), _ -> new ArrayList<>()).add(peer);
      }
    }
    byNode.values().forEach(peers -> request(peers, false, context));
  }

  /**
   * Whether a vote should wait a little for that. Else a peer that failed just after the commit
   * would keep its keys locked here.
   */
  boolean delays(PendingRequest pendingRequest) {
    return mayDelayVotes()
        && pendingRequest.slots.stream()
            .anyMatch(
                slot -> expected.getOrDefault(slotOwnership.map().ownerOf(slot).shard(), 0) > 0);
  }

  boolean mayDelayVotes() {
    return !expected.isEmpty();
  }

  /**
   * Whether a message may be acted on now, in which case the next write depends on its positions.
   * If not, {@link #heard} may return it.
   */
  boolean admits(Shard.Decide decide, Context context) {
    return admits(decide.attempt(), decide, decide.dependencies(), context);
  }

  boolean admits(PeerShard.VoteReport report, Context context) {
    return admits(
        new Report(report.attempt(), report.slot()), report, List.of(report.position()), context);
  }

  boolean admits(SplitTransfer.SplitChunk last, Context context) {
    return admitsOfSplit(last, last.parent().node(), last.dependencies(), context);
  }

  boolean admits(SplitTransfer.ChunkAck ack, Context context) {
    return admitsOfSplit(ack, ack.node(), List.of(ack.position()), context);
  }

  private boolean admits(
      Object subject, Object message, List<LogDependency> dependencies, Context context) {
    var unheard = new ArrayList<LogDependency>(0);
    for (LogDependency place : dependencies) {
      if (!isVerified(place)) {
        if (place.shard() == shard) {
          // This shard may have lost that vote, and cast another since.
          context.mark("dropped a position under another recovery point");
          return false;
        }
        unheard.add(place);
      }
    }
    if (unheard.isEmpty()) {
      for (LogDependency place : dependencies) {
        writePipeline.dependOn(place);
      }
      return true;
    }
    Queue queue = hold(subject, message, unheard.getLast());
    queue.unrouted = !isInMap(unheard.getLast());
    if (queue.lastRequest <= invalidated || queue.patrolsLeft == 0) {
      request(queue, ownersOf(unheard), context);
    }
    return false;
  }

  /** Its sender may be in no map. Only the sender's own position, the first, is verified. */
  private boolean admitsOfSplit(
      Object message, int node, List<LogDependency> dependencies, Context context) {
    Require.ofSender(!dependencies.isEmpty(), "the end of a split has its sender's position");
    LogDependency place = dependencies.getFirst();
    if (isVerified(place)) {
      dependencies.forEach(writePipeline::dependOn);
      return true;
    }
    var sender = new ShardMap.Owner(place.shard(), List.of(node), ShardMap.FOUNDING);
    request(hold(SPLIT, message, place), List.of(sender), context);
    return false;
  }

  /** Returns the messages that may now be offered again. Those of another origin are dropped. */
  List<Object> heard(RecoveryPointCheck.Verified news, Context context) {
    RecoveryPointCheck.RequestId requestId = news.name();
    if (requestId.incarnation() != context.incarnation()
        || requestId.leadership() != leadership
        || requestId.number() <= invalidated) {
      return List.of();
    }
    var released = new ArrayList<>();
    for (LogDependency origin : news.origins()) {
      Require.ofSender(origin.equals(origin.origin()), "an answer names only a recovery point");
      origins.put(origin);
      expected.remove(origin.shard());
      Queue queue = queues.remove(origin.shard());
      for (Held held : queue == null ? List.<Held>of() : queue.held.values()) {
        if (held.origin().equals(origin)) {
          released.add(held.message());
        } else {
          context.mark("dropped a position under another recovery point");
        }
      }
    }
    return released;
  }

  /** Whether a decision waits for a child of which this shard has yet to hear. */
  boolean lacksRouteFor(Shard.Decide decide) {
    return decide.dependencies().stream().anyMatch(it -> !isVerified(it) && !isInMap(it));
  }

  /** Asks the shards that have just come into the map. */
  void onMapChanged(Context context) {
    queues.forEach(
        (shard, queue) -> {
          List<ShardMap.Owner> owners =
              queue.unrouted ? ownersOf(List.of(LogDependency.startOf(shard))) : List.of();
          if (!owners.isEmpty()) {
            queue.unrouted = false;
            request(queue, owners, context);
          }
        });
  }

  void invalidate(int shard) {
    origins.remove(shard);
    invalidated = requests;
  }

  void invalidateAll() {
    origins.clear();
    invalidated = requests;
  }

  /** The answers that are on their way still count. */
  void forgetAnswers() {
    origins.clear();
  }

  /** Returns whether some votes have now waited long enough. */
  boolean patrol(Set<AttemptId> undecided) {
    boolean waitEnds = expected.containsValue(1);
    expected.replaceAll((_, patrols) -> Math.max(0, patrols - 1));
    for (Queue queue : queues.values()) {
      queue.patrolsLeft = Math.max(0, queue.patrolsLeft - 1);
      queue.held.keySet().removeIf(subject -> isSettled(subject, undecided));
    }
    queues.values().removeIf(queue -> queue.held.isEmpty());
    return waitEnds;
  }

  private static boolean isSettled(Object subject, Set<AttemptId> undecided) {
    return switch (subject) {
      case AttemptId attemptId -> !undecided.contains(attemptId);
      case Report report -> !undecided.contains(report.attempt());
      default -> false;
    };
  }

  private boolean isVerified(LogDependency place) {
    return place.shard() == shard
        ? place.origin().equals(writePipeline.recoveryPoint())
        : origins.hasOriginOf(place);
  }

  private boolean isInMap(LogDependency position) {
    return !slotOwnership.map().rangesOf(position.shard()).isEmpty();
  }

  private Queue hold(Object subject, Object message, LogDependency awaited) {
    Queue queue = queues.computeIfAbsent(awaited.shard(), _ -> new Queue());
    queue.held.put(subject, new Held(message, awaited.origin()));
    return queue;
  }

  private void request(Queue queue, List<ShardMap.Owner> shards, Context context) {
    boolean isRepeat =
        queue.lastRequest > invalidated
            || shards.stream().anyMatch(it -> expected.containsKey(it.shard()));
    request(shards, isRepeat, context);
    queue.lastRequest = requests;
    queue.patrolsLeft = patience;
  }

  /** This node's link to a leader may be cut, so a repeat goes to the followers' nodes too. */
  private void request(List<ShardMap.Owner> shards, boolean isRepeat, Context context) {
    int self = context.self().node();
    var requestId = new RecoveryPointCheck.RequestId(context.incarnation(), leadership, ++requests);
    var request =
        new RecoveryPointCheck.Request(
            requestId,
            shards,
            context.self(RecoveryPointCheck.SHARD),
            slotOwnership.ownsAny() ? Optional.of(slotOwnership.slots()) : Optional.empty());
    context.send(RecoveryPointCheck.FETCHER.at(self, fetcher), request);
    if (isRepeat) {
      slotOwnership.map().rangesOf(shard).stream()
          .flatMap(range -> range.owner().nodes().stream())
          .filter(node -> node != self)
          .forEach(node -> context.send(RecoveryPointCheck.FETCHER.at(node, fetcher), request));
    }
  }

  /** One that the map lacks is left out. Asking for its vote brings its route. */
  private List<ShardMap.Owner> ownersOf(List<LogDependency> places) {
    var wanted = new HashSet<Integer>();
    places.forEach(place -> wanted.add(place.shard()));
    var owners = new ArrayList<ShardMap.Owner>();
    for (ShardMap.Range range : slotOwnership.map().ranges()) {
      if (wanted.remove(range.owner().shard())) {
        owners.add(range.owner());
      }
    }
    return owners;
  }
}
