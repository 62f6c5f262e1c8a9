package dev.piecewise.examples.tickets;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** All that the two teams share: messages, interfaces and the promise. */
final class Contract {
  record Visit(Ref<Welcome> customer) {}

  record Welcome(Ref<Draw> clerk) {}

  record Draw(Ref<Ticket> runner) {}

  record Ticket(int number) {}

  static final Interface<Visit> RECEPTION = Interface.of("reception", Visit.class);
  static final Interface<Draw> CLERK = Interface.of("clerk", Draw.class);
  static final Interface<Welcome> CUSTOMER = Interface.of("customer", Welcome.class);
  static final Interface<Ticket> RUNNER = Interface.of("runner", Ticket.class);

  static final Ref<Visit> OFFICE = RECEPTION.at(0);

  private Contract() {}

  /** Customers live on nodes 1 and up. */
  static Ref<?>[] customers(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(CUSTOMER::at).toArray(Ref<?>[]::new);
  }

  static final class UniqueTickets implements Monitor {
    final Set<Integer> issued = new HashSet<>();

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Sent sent && sent.message() instanceof Ticket ticket) {
        Require.that(issued.add(ticket.number()), "no ticket is issued twice");
      }
    }
  }
}
