package dev.piecewise.examples.tickets;

import dev.piecewise.checker.Piece;
import dev.piecewise.examples.tickets.Contract.Draw;
import dev.piecewise.examples.tickets.Contract.Ticket;
import dev.piecewise.examples.tickets.Contract.Visit;
import dev.piecewise.examples.tickets.Contract.Welcome;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;

/** What the office may rely on: a customer visits at most once, and draws at most once. */
final class CustomerModel implements Machine<Welcome>, Spontaneous {
  private boolean visited;
  private Ref<Draw> clerk;
  private Ref<Ticket> runner;
  private boolean drawn;

  static Piece piece(int count) {
    return Piece.model("customer model")
        .bind(_ -> new CustomerModel(), Contract.CUSTOMER)
        .bind(_ -> (_, _) -> {}, Contract.RUNNER)
        .start(Contract.customers(count));
  }

  @Override
  public void receive(Welcome welcome, Context context) {
    Require.ofSender(visited && clerk == null, "a visit gets one welcome");
    clerk = welcome.clerk();
  }

  @Override
  public void offer(Actions actions) {
    if (!visited) {
      actions.will("visit", this::visit);
    } else if (clerk != null && runner == null) {
      actions.will("hire a runner", context -> runner = context.create(Contract.RUNNER));
    } else if (runner != null && !drawn) {
      actions.will("draw", this::draw);
    }
  }

  private void visit(Context context) {
    visited = true;
    context.send(Contract.OFFICE, new Visit(context.self(Contract.CUSTOMER)));
  }

  private void draw(Context context) {
    drawn = true;
    context.send(clerk, new Draw(runner));
  }
}
