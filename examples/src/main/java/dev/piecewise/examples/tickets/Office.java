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

/** The real office. Its clerks share a counter, which nobody outside knows of. */
final class Office {
  private sealed interface CounterRequest {}

  /** Asks for the next number, and uses it up unless this is only a peek. */
  private record Next(Ref<ClerkNote> clerk, boolean peek) implements CounterRequest {}

  private record Used(int number) implements CounterRequest {}

  private sealed interface ClerkNote {}

  private record Brief(Ref<CounterRequest> counter) implements ClerkNote {}

  private record Numbered(int number) implements ClerkNote {}

  private static final Interface<CounterRequest> COUNTER =
      Interface.of("counter", CounterRequest.class);
  private static final Interface<ClerkNote> STAFF = Interface.of("staff", ClerkNote.class);

  private Office() {}

  /**
   * The office.
   *
   * @param hasty whether its clerks have the bug: they peek at the counter, and advance it later
   */
  static Piece piece(boolean hasty) {
    return Piece.real("office")
        .bind(_ -> new Reception(), Contract.RECEPTION)
        .bind(_ -> new Clerk(hasty), Contract.CLERK, STAFF)
        .bind(_ -> new Counter(), COUNTER)
        .start(Contract.OFFICE)
        .hide(COUNTER, STAFF);
  }

  private static final class Reception implements Machine<Visit> {
    private Ref<CounterRequest> counter;

    @Override
    public void start(Context context) {
      counter = context.create(COUNTER);
    }

    @Override
    public void receive(Visit visit, Context context) {
      Ref<Draw> clerk = context.create(Contract.CLERK);
      context.send(clerk.as(STAFF), new Brief(counter));
      context.send(visit.customer(), new Welcome(clerk));
    }
  }

  private static final class Clerk implements Machine<Object> {
    private final boolean hasty;
    private Ref<CounterRequest> counter;
    private Ref<Ticket> runner;

    Clerk(boolean hasty) {
      this.hasty = hasty;
    }

    @Override
    public void receive(Object message, Context context) {
      switch (message) {
        case Brief brief -> {
          counter = brief.counter();
          askWhenReady(context);
        }
        case Draw draw -> {
          Require.ofSender(runner == null, "a clerk is asked only once");
          runner = draw.runner();
          askWhenReady(context);
        }
        case Numbered(int number) -> {
          if (hasty) {
            context.send(counter, new Used(number));
          }
          context.send(runner, new Ticket(number));
        }
        default -> throw new IllegalArgumentException("unexpected " + message);
      }
    }

    private void askWhenReady(Context context) {
      if (counter != null && runner != null) {
        context.send(counter, new Next(context.self(STAFF), hasty));
      }
    }
  }

  private static final class Counter implements Machine<CounterRequest> {
    private int last;

    @Override
    public void receive(CounterRequest request, Context context) {
      switch (request) {
        case Next next -> context.send(next.clerk(), new Numbered(next.peek() ? last + 1 : ++last));
        case Used used -> last = used.number();
      }
    }
  }
}
