package queue;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.util.ArrayList;
import java.util.List;
import queue.Contract.Take;
import queue.Contract.Ticket;

final class DispenserModel implements Machine<Take> {
  private final List<Take> queue = new ArrayList<>();

  @Override
  public void receive(Take take, Context context) {
    if (!queue.contains(take)) {
      queue.add(take);
    }
    // A customer that has moved on may be told about any of its later requests instead.
    Take answered =
        context.choose(
            queue.stream()
                .filter(it -> it.customer().equals(take.customer()))
                .filter(it -> it.request() >= take.request())
                .toList());
    context.send(take.customer(), new Ticket(answered.request(), queue.indexOf(answered) + 1));
  }
}
