package queue;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.Map;
import queue.Contract.Take;
import queue.Contract.Ticket;

final class Dispenser implements Machine<Take> {
  private final Map<Ref<Ticket>, Ticket> latest = new HashMap<>();
  private int issued;

  @Override
  public void receive(Take take, Context context) {
    Ticket ticket = latest.get(take.customer());
    if (ticket == null || take.request() != ticket.request()) {
      ticket = new Ticket(take.request(), ++issued);
      latest.put(take.customer(), ticket);
    }
    context.send(take.customer(), ticket);
  }
}
