package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The origins that other shards have {@linkplain Vouching vouched} for, and the messages that wait
 * for that. A leader acts on a citation only if its origin was vouched for in this reign, and since
 * the last canvass about its shard. A canvass in turn waits for the leader. So either the canvass
 * hears of a citation, or the leader hears that the cited shard has begun anew.
 *
 * <p>Nothing here is stored, and it repeats no request by itself. A message that is lost or dropped
 * is sent again or asked for, and then has its request repeated.
 */
final class Vouchers {
  /** The subject of all of a split's messages. Only the latest from each shard is kept. */
  private static final String SPLIT = "split";

  private final Desk desk;
  private final int patience;
  private final Map<Integer, Citation> origins = new TreeMap<>();

  /** Each message waits under one of the shards that it needs to hear from. */
  private final Map<Integer, Queue> queues = new TreeMap<>();

  /** For each shard that a vote has had asked in vain so far, the patrols that votes still wait. */
  private final Map<Integer, Integer> expected = new TreeMap<>();

  private long requests;

  /** The last request from before a canvass. */
  private long doubted;

  private record Held(Object message, Citation origin) {}

  private static final class Queue {
    /** By subject, so that repeats take no room. */
    final Map<Object, Held> held = new LinkedHashMap<>();

    long lastRequest;
    int patrolsLeft;
  }

  Vouchers(Desk desk, Settings settings) {
    this.desk = desk;
    patience = settings.patience().beforeResolving();
  }

  /** Asks ahead for what the decision on this attempt will need. */
  void expectFellowsOf(Ticket ticket, Context context) {
    if (!desk.outbox.isCitable()) {
      return;
    }
    var unheard = new ArrayList<ShardMap.Owner>(0);
    for (int slot : ticket.slots) {
      ShardMap.Owner fellow = desk.estate.map().ownerOf(slot);
      if (fellow.shard() != desk.shard
          && !origins.containsKey(fellow.shard())
          && expected.putIfAbsent(fellow.shard(), patience) == null) {
        unheard.add(fellow);
      }
    }
    if (!unheard.isEmpty()) {
      request(unheard, false, context);
    }
  }

  /**
   * Whether a vote should wait a little for that. Else a fellow that failed just after the commit
   * would keep its keys locked here.
   */
  boolean delays(Ticket ticket) {
    return !expected.isEmpty()
        && ticket.slots.stream()
            .anyMatch(
                slot -> expected.getOrDefault(desk.estate.map().ownerOf(slot).shard(), 0) > 0);
  }

  /** Whether a vote or decision may be acted on now. If not, {@link #heard} may return it. */
  boolean admits(Object subject, Object message, List<Citation> cited, Context context) {
    var unheard = new ArrayList<Citation>(0);
    for (Citation place : cited) {
      if (!isVouchedFor(place)) {
        if (place.shard() == desk.shard) {
          // This shard may have lost that vote, and cast another since.
          context.mark("dropped a citation of another origin");
          return false;
        }
        unheard.add(place);
      }
    }
    if (unheard.isEmpty()) {
      return true;
    }
    Queue queue = hold(subject, message, unheard.getLast());
    if (queue.lastRequest <= doubted || queue.patrolsLeft == 0) {
      request(queue, ownersOf(unheard), context);
    }
    return false;
  }

  /** The same for a message of a split, whose sender may be in no map. */
  boolean admits(Handover.Citable message, Context context) {
    Citation place = message.cited().getFirst();
    if (isVouchedFor(place)) {
      return true;
    }
    var sender = new ShardMap.Owner(place.shard(), List.of(message.sender()), ShardMap.FOUNDING);
    request(hold(SPLIT, message, place), List.of(sender), context);
    return false;
  }

  /** Returns the messages that may now be offered again. Those of another origin are dropped. */
  List<Object> heard(Vouching.Vouched news, Context context) {
    Vouching.Name name = news.name();
    if (name.incarnation() != context.incarnation()
        || name.reign() != desk.reign
        || name.number() <= doubted) {
      return List.of();
    }
    desk.telling.stir();
    var released = new ArrayList<>();
    for (Citation origin : news.origins()) {
      origins.put(origin.shard(), origin);
      expected.remove(origin.shard());
      Queue queue = queues.remove(origin.shard());
      for (Held held : queue == null ? List.<Held>of() : queue.held.values()) {
        if (held.origin().equals(origin)) {
          released.add(held.message());
        } else {
          context.mark("dropped a citation of another origin");
        }
      }
    }
    return released;
  }

  void doubt(int shard) {
    origins.remove(shard);
    doubted = requests;
  }

  void doubtAll() {
    origins.clear();
    doubted = requests;
  }

  void patrol(Set<Attempt> undecided) {
    if (expected.containsValue(1)) {
      desk.telling.stir();
    }
    expected.replaceAll((_, patrols) -> Math.max(0, patrols - 1));
    for (Queue queue : queues.values()) {
      queue.patrolsLeft = Math.max(0, queue.patrolsLeft - 1);
      queue.held.keySet().removeIf(subject -> isSettled(subject, undecided));
    }
    queues.values().removeIf(queue -> queue.held.isEmpty());
  }

  private static boolean isSettled(Object subject, Set<Attempt> undecided) {
    return switch (subject) {
      case Attempt attempt -> !undecided.contains(attempt);
      case Fellow.Resolved stance -> !undecided.contains(stance.attempt());
      default -> false;
    };
  }

  private boolean isVouchedFor(Citation place) {
    return place
        .origin()
        .equals(place.shard() == desk.shard ? desk.outbox.origin() : origins.get(place.shard()));
  }

  private Queue hold(Object subject, Object message, Citation awaited) {
    Queue queue = queues.computeIfAbsent(awaited.shard(), _ -> new Queue());
    queue.held.put(subject, new Held(message, awaited.origin()));
    return queue;
  }

  private void request(Queue queue, List<ShardMap.Owner> shards, Context context) {
    boolean isRepeat =
        queue.lastRequest > doubted
            || shards.stream().anyMatch(it -> expected.containsKey(it.shard()));
    request(shards, isRepeat, context);
    queue.lastRequest = requests;
    queue.patrolsLeft = patience;
  }

  /** This node's link to a leader may be cut, so a repeat goes to the followers' nodes too. */
  private void request(List<ShardMap.Owner> shards, boolean isRepeat, Context context) {
    int self = context.self().node();
    var name = new Vouching.Name(context.incarnation(), desk.reign, ++requests);
    var request = new Vouching.Request(name, shards, context.self(Vouching.SHARD));
    context.send(Vouching.NOTARY.at(self), request);
    if (isRepeat) {
      desk.estate.map().rangesOf(desk.shard).stream()
          .flatMap(range -> range.owner().nodes().stream())
          .filter(node -> node != self)
          .forEach(node -> context.send(Vouching.NOTARY.at(node), request));
    }
  }

  /** One that the map lacks is left out. Asking for its vote brings its route. */
  private List<ShardMap.Owner> ownersOf(List<Citation> places) {
    var wanted = new HashSet<Integer>();
    places.forEach(place -> wanted.add(place.shard()));
    var owners = new ArrayList<ShardMap.Owner>();
    for (ShardMap.Range range : desk.estate.map().ranges()) {
      if (wanted.remove(range.owner().shard())) {
        owners.add(range.owner());
      }
    }
    return owners;
  }
}
