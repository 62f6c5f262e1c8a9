package queue;

import static queue.Contract.CUSTOMER;
import static queue.Contract.DISPENSER;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import queue.Contract.Take;
import queue.Contract.Ticket;

final class Customer implements Machine<Ticket> {
  final List<Integer> numbers = new ArrayList<>();

  boolean isServed() {
    return numbers.size() == 2;
  }

  @Override
  public void start(Context context) {
    ask(context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    ask(context);
  }

  @Override
  public void receive(Ticket ticket, Context context) {
    if (ticket.request() == numbers.size() + 1) {
      Require.ofSender(!numbers.contains(ticket.number()), "each request gets a new number");
      numbers.add(ticket.number());
      ask(context);
    }
  }

  private void ask(Context context) {
    if (!isServed()) {
      context.send(DISPENSER.at(0), new Take(context.self(CUSTOMER), numbers.size() + 1));
      context.setTimer("ask again", Duration.ofMillis(100));
    }
  }
}
