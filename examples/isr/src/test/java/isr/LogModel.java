package isr;

import static isr.Contract.LOG;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.SharedModel;
import isr.Contract.Acked;
import isr.Contract.Consume;
import isr.Contract.Consumed;
import isr.Contract.Produce;
import isr.Contract.ToLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What clients may rely on: one log, in which a committed value keeps its offset. */
final class LogModel implements SharedModel<ToLog> {
  private final List<Integer> committed = new ArrayList<>();
  private final Set<ToLog> asked = new TreeSet<>(Comparator.comparing(Object::toString));

  @Override
  public void receive(ToLog message, Context context) {
    asked.add(message);
  }

  @Override
  public void crashed(int node, Crash crash) {}

  @Override
  public void offer(Actions actions) {
    for (ToLog request : asked) {
      switch (request) {
        case Produce(_, int value) when !committed.contains(value) ->
            actions.will("commit " + value, _ -> committed.add(value));
        case Produce(var client, int value) ->
            actions.will(
                "ack " + value,
                c -> c.at(LOG.at(0)).send(client, new Acked(value, committed.indexOf(value))));
        case Consume(var client, int offset) when offset < committed.size() ->
            actions.will(
                "serve " + offset,
                c -> c.at(LOG.at(0)).send(client, new Consumed(offset, committed.get(offset))));
        default -> {}
      }
    }
  }
}
