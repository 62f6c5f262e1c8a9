package dev.piecewise.checker.film;

import dev.piecewise.checker.film.Film.Arrow;
import dev.piecewise.checker.film.Film.Fate;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pairs each delivery or loss with the sending of its message: the oldest, if several are alike.
 */
final class Flights {
  private record Flight(Envelope envelope, int from, int to, int sent) {
    Arrow ending(int frame, Fate fate) {
      return new Arrow(from, to, sent, frame, Input.kindOf(envelope.message()), fate);
    }
  }

  private final List<Flight> open = new ArrayList<>();

  /** A sticky network can deliver these again. */
  private final List<Flight> ended = new ArrayList<>();

  private final List<Arrow> arrows = new ArrayList<>();

  void send(Envelope envelope, int from, int to, int frame) {
    open.add(new Flight(envelope, from, to, frame));
  }

  void create(int from, int to, int frame) {
    arrows.add(new Arrow(from, to, frame, frame, "create", Fate.CREATED));
  }

  void end(Envelope envelope, int frame, Fate fate) {
    Flight flight = copy(envelope, frame, fate);
    open.remove(flight);
    ended.addFirst(flight);
  }

  void deliverCopy(Envelope envelope, int frame) {
    copy(envelope, frame, Fate.DELIVERED);
  }

  private Flight copy(Envelope envelope, int frame, Fate fate) {
    Flight flight =
        Stream.concat(open.stream(), ended.stream())
            .filter(each -> each.envelope.equals(envelope))
            .findFirst()
            .orElseThrow();
    arrows.add(flight.ending(frame, fate));
    return flight;
  }

  /** A crash loses what was on its way inside the node. */
  void keepOnly(List<Envelope> survivors, int frame) {
    for (Flight flight : List.copyOf(open)) {
      if (!survivors.contains(flight.envelope)) {
        end(flight.envelope, frame, Fate.LOST);
      }
    }
  }

  List<Arrow> arrows() {
    var all = new ArrayList<>(arrows);
    open.forEach(flight -> all.add(flight.ending(flight.sent, Fate.IN_FLIGHT)));
    return all;
  }
}
