package dev.piecewise.examples.tickets;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.examples.tickets.Contract.UniqueTickets;
import java.util.List;

/**
 * A legal circle: the office refines its model among model customers, and the customers refine
 * theirs in front of the model office. Two more checks fail on purpose.
 */
public final class TicketChecks implements Suite {
  private static final int VISITS = 3;

  static final Piece OFFICE = watched(Office.piece(false));
  static final Piece CUSTOMERS = Customers.piece(VISITS);
  private static final Piece OFFICE_MODEL = OfficeModel.piece(VISITS, false);
  private static final Piece CUSTOMER_MODEL = CustomerModel.piece(VISITS);

  static final Check OFFICE_REFINES =
      named("office").of(OFFICE).refines(OFFICE_MODEL).within(CUSTOMER_MODEL);

  static final Check CUSTOMERS_REFINE =
      named("customers").of(CUSTOMERS).refines(CUSTOMER_MODEL).within(watched(OFFICE_MODEL));

  static final Check EVERYONE_IS_SERVED =
      named("progress")
          .of(OFFICE)
          .within(CUSTOMER_MODEL)
          .finishes("everyone has a ticket", TicketChecks::allServed);

  /** A real bug: two clerks peek at the counter before either advances it. */
  static final Check HASTY_CLERKS =
      named("hasty-clerks").of(watched(Office.piece(true))).within(CUSTOMER_MODEL).onRequest();

  /** A model that is too strict: the clerk with number 2 may be quicker than the one with 1. */
  static final Check STRICT_MODEL =
      named("strict-model")
          .of(OFFICE)
          .refines(OfficeModel.piece(VISITS, true))
          .within(CUSTOMER_MODEL)
          .onRequest();

  static final Plan PLAN =
      Plan.named("examples.tickets")
          .claiming("no ticket is issued twice, and no clerk is asked twice")
          .about(OFFICE, CUSTOMERS)
          .by(OFFICE_REFINES, CUSTOMERS_REFINE, EVERYONE_IS_SERVED);

  @Override
  public List<Check> checks() {
    return List.of(
        OFFICE_REFINES, CUSTOMERS_REFINE, EVERYONE_IS_SERVED, HASTY_CLERKS, STRICT_MODEL);
  }

  @Override
  public List<Plan> plans() {
    return List.of(PLAN);
  }

  private static Check named(String name) {
    return Check.named("examples.tickets." + name)
        .faults(Faults.reordering())
        .reaches("everyone has a ticket", TicketChecks::allServed);
  }

  private static Piece watched(Piece office) {
    return office.watchedBy("unique tickets", UniqueTickets::new);
  }

  private static boolean allServed(View view) {
    return view.only(UniqueTickets.class).issued.size() == VISITS;
  }
}
