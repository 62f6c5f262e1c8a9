package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.log.Departure;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a group's log may have been asked during a move, through all its aims. The topology shows an
 * order before it is given, so a restarted node knows who can have had a vote.
 *
 * @param latest the members in the latest order; before the first, the group's own
 * @param departures one for each other node that was a member, or in an earlier order
 */
public record MoveOrders(List<Integer> latest, List<Departure> departures) {
  public MoveOrders {
    latest = List.copyOf(latest);
    departures = List.copyOf(departures);
  }

  static List<Departure> departing(List<Integer> from, List<Integer> to, long epoch) {
    return from.stream()
        .filter(node -> !to.contains(node))
        .map(node -> new Departure(node, epoch))
        .toList();
  }

  boolean haveNamed(int node) {
    return latest.contains(node) || departures.stream().anyMatch(it -> it.node() == node);
  }

  MoveOrders then(List<Integer> to, long epoch) {
    Stream<Departure> stillOut = departures.stream().filter(it -> !to.contains(it.node()));
    return new MoveOrders(
        to, Stream.concat(stillOut, departing(latest, to, epoch).stream()).toList());
  }
}
