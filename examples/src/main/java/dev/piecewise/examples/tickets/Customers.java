package dev.piecewise.examples.tickets;

import dev.piecewise.checker.Piece;
import dev.piecewise.examples.tickets.Contract.Draw;
import dev.piecewise.examples.tickets.Contract.Visit;
import dev.piecewise.examples.tickets.Contract.Welcome;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;

/** The real customers. Each visits at once, and hands its clerk on to a runner. */
final class Customers {
  private record Errand(Ref<Draw> clerk) {}

  private static final Interface<Errand> ERRAND = Interface.of("errand", Errand.class);

  private Customers() {}

  static Piece piece(int count) {
    return Piece.real("customers")
        .bind(_ -> new Customer(), Contract.CUSTOMER)
        .bind(_ -> new Runner(), Contract.RUNNER, ERRAND)
        .start(Contract.customers(count))
        .hide(ERRAND);
  }

  private static final class Customer implements Machine<Welcome> {
    @Override
    public void start(Context context) {
      context.send(Contract.OFFICE, new Visit(context.self(Contract.CUSTOMER)));
    }

    /** Relies on the office to welcome it once: a second welcome would mean a second draw. */
    @Override
    public void receive(Welcome welcome, Context context) {
      context.send(context.create(Contract.RUNNER).as(ERRAND), new Errand(welcome.clerk()));
    }
  }

  private static final class Runner implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      if (message instanceof Errand errand) {
        context.send(errand.clerk(), new Draw(context.self(Contract.RUNNER)));
      } else {
        context.stop();
      }
    }
  }
}
