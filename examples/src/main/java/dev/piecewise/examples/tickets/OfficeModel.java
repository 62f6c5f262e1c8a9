package dev.piecewise.examples.tickets;

import dev.piecewise.checker.Piece;
import dev.piecewise.examples.tickets.Contract.Draw;
import dev.piecewise.examples.tickets.Contract.Ticket;
import dev.piecewise.examples.tickets.Contract.Visit;
import dev.piecewise.examples.tickets.Contract.Welcome;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What customers may rely on: a clerk for each visit, and an unused number for each draw. */
final class OfficeModel implements Machine<Object> {
  private record Serve(Ref<Ticket> runner) {}

  private static final Interface<Serve> BACK_OFFICE = Interface.of("back office", Serve.class);

  private final boolean inOrder;
  private final List<Integer> unused;

  private OfficeModel(int tickets, boolean inOrder) {
    this.inOrder = inOrder;
    unused = new ArrayList<>(IntStream.rangeClosed(1, tickets).boxed().toList());
  }

  /**
   * The model.
   *
   * @param inOrder whether it is too strict: it promises that tickets leave the office in order
   */
  static Piece piece(int tickets, boolean inOrder) {
    return Piece.model("office model")
        .bind(_ -> new OfficeModel(tickets, inOrder), Contract.RECEPTION, BACK_OFFICE)
        .bind(_ -> new AnyClerk(), Contract.CLERK)
        .start(Contract.OFFICE)
        .hide(BACK_OFFICE);
  }

  @Override
  public void receive(Object message, Context context) {
    if (message instanceof Visit visit) {
      context.send(visit.customer(), new Welcome(context.create(Contract.CLERK)));
    } else if (message instanceof Serve serve && !unused.isEmpty()) {
      context.send(
          serve.runner(), new Ticket(unused.remove(inOrder ? 0 : context.choose(unused.size()))));
    }
  }

  private static final class AnyClerk implements Machine<Draw> {
    private boolean asked;

    @Override
    public void receive(Draw draw, Context context) {
      Require.ofSender(!asked, "a clerk is asked only once");
      asked = true;
      context.send(Contract.OFFICE.as(BACK_OFFICE), new Serve(draw.runner()));
    }
  }
}
