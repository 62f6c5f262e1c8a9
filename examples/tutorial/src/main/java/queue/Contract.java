package queue;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;

final class Contract {
  /** A customer counts its requests from 1, and makes the next only when it has a ticket. */
  record Take(Ref<Ticket> customer, int request) {}

  record Ticket(int request, int number) {}

  static final Interface<Take> DISPENSER = Interface.of("dispenser", Take.class);
  static final Interface<Ticket> CUSTOMER = Interface.of("customer", Ticket.class);
}
