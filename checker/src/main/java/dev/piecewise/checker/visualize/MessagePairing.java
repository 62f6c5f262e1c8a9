package dev.piecewise.checker.visualize;

import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.visualize.TraceFrames.Arrow;
import dev.piecewise.checker.visualize.TraceFrames.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pairs each delivery or loss with the sending of its message: the oldest, if several are alike.
 */
final class MessagePairing {
  private record Flight(InFlightMessage envelope, int from, int to, int sent) {
    Arrow ending(int frame, Fate fate) {
      return new Arrow(from, to, sent, frame, StepInput.kindOf(envelope.message()), fate);
    }
  }

  private final List<Flight> open = new ArrayList<>();

  /** A sticky network can deliver these again. */
  private final List<Flight> ended = new ArrayList<>();

  private final List<Arrow> arrows = new ArrayList<>();

  void send(InFlightMessage inFlightMessage, int from, int to, int frame) {
    open.add(new Flight(inFlightMessage, from, to, frame));
  }

  void create(int from, int to, int frame) {
    arrows.add(new Arrow(from, to, frame, frame, "create", Fate.CREATED));
  }

  void end(InFlightMessage inFlightMessage, int frame, Fate fate) {
    Flight flight = copy(inFlightMessage, frame, fate);
    open.remove(flight);
    ended.addFirst(flight);
  }

  void deliverCopy(InFlightMessage inFlightMessage, int frame) {
    copy(inFlightMessage, frame, Fate.DELIVERED);
  }

  private Flight copy(InFlightMessage inFlightMessage, int frame, Fate fate) {
    Flight flight =
        Stream.concat(open.stream(), ended.stream())
            .filter(each -> each.envelope.equals(inFlightMessage))
            .findFirst()
            .orElseThrow();
    arrows.add(flight.ending(frame, fate));
    return flight;
  }

  /** A crash loses what was on its way inside the node. */
  void keepOnly(List<InFlightMessage> survivors, int frame) {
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
