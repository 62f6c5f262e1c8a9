package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells a leader whether a deadline has passed by the wall clocks of a majority of the shard's
 * replicas. A deadline that has expired stays expired, so one wrong clock must not decide that, not
 * even the leader's own. The clocks are polled only on demand, so an idle shard sends nothing.
 *
 * <p>A reading of any age shows that a time has passed. That it has not is shown only by one of the
 * present round, since an answer to an earlier poll may have been read before the question came.
 */
final class ClockQuorum {
  private final SlotOwnership slotOwnership;
  private final int mostWaiting;

  /** By node, the answers that have come since the last poll. */
  private final Map<Integer, ClockPoll.Reading> readings = new TreeMap<>();

  /** The requests on whose deadlines no majority of the readings agrees yet. */
  private final SequencedMap<AttemptId, Shard.Expire> waiting = new LinkedHashMap<>();

  private List<Integer> polled = List.of();

  /** The tag of the polls. It differs from those of the node's earlier leaderships. */
  private long round;

  /** The time that a majority of the clocks had reached, when a majority last answered. */
  private long reachedMillis = Long.MIN_VALUE;

  ClockQuorum(long leadership, SlotOwnership slotOwnership, int mostWaiting) {
    round = leadership << Integer.SIZE;
    this.slotOwnership = slotOwnership;
    this.mostWaiting = mostWaiting;
  }

  /** Whether a majority has answered since the last poll. */
  boolean hasMajority() {
    return readings.size() >= majority();
  }

  boolean hasMajorityOfRound() {
    return readingsOfRound().count() >= majority();
  }

  long latestOfRound() {
    return readingsOfRound().mapToLong(ClockPoll.Reading::millis).max().orElseThrow();
  }

  long reachedMillis() {
    return reachedMillis;
  }

  boolean hasPassed(long untilMillis) {
    return untilMillis < reachedMillis;
  }

  /** The readings of this round will all be taken from now on. */
  void beginRound() {
    round++;
  }

  /**
   * Drops the earlier readings, so that clocks which were wrong at different times never add up.
   */
  void poll(Context context) {
    ShardMap.Owner shard = slotOwnership.map().ownerOf(slotOwnership.slots().first());
    polled = shard.nodes();
    readings.clear();
    for (int node : polled) {
      if (node == context.self().node()) {
        heard(new ClockPoll.Reading(node, context.clockMillis(), round));
      } else {
        context.send(
            ClockPoll.at(node, shard.shard()),
            new ClockPoll.Request(context.self(ClockPoll.REPLICA), round));
      }
    }
  }

  void heard(ClockPoll.Reading reading) {
    if (!polled.contains(reading.node())) {
      return;
    }
    readings.put(reading.node(), reading);
    if (hasMajority()) {
      reachedMillis =
          readings.values().stream()
              .map(ClockPoll.Reading::millis)
              .sorted(Comparator.reverseOrder())
              .toList()
              .get(majority() - 1);
    }
  }

  /**
   * Keeps a request until {@link #takeDecided} returns it. If too many wait, the oldest is dropped.
   * Its coordinator sends it again, which also makes up for a poll that was lost.
   */
  void await(Shard.Expire request, Context context) {
    waiting.put(request.lookup().attempt(), request);
    if (waiting.size() > mostWaiting) {
      waiting.pollFirstEntry();
    }
    poll(context);
  }

  /** The requests for which the last poll has settled what {@link #hasPassed} says. */
  List<Shard.Expire> takeDecided() {
    var decided = new ArrayList<Shard.Expire>();
    if (hasMajority()) {
      for (Shard.Expire request : waiting.values()) {
        if (hasPassed(request.untilMillis()) || !mayHavePassed(request.untilMillis())) {
          decided.add(request);
        }
      }
      decided.forEach(request -> waiting.remove(request.lookup().attempt()));
    }
    return decided;
  }

  /** Whether the clocks that have yet to answer could make a majority past this deadline. */
  boolean mayHavePassed(long untilMillis) {
    long before = readingsOfRound().filter(it -> it.millis() <= untilMillis).count();
    return polled.size() - before >= majority();
  }

  private Stream<ClockPoll.Reading> readingsOfRound() {
    return readings.values().stream().filter(it -> it.tag() == round);
  }

  private int majority() {
    return polled.size() / 2 + 1;
  }
}
