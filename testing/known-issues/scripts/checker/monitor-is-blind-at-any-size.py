"""The rest of B2030. Under atAnySize a plan is accepted though its monitor is only on a model that hides what the monitor watches.

The bank is a real piece. `control` leaves out atAnySize, and the plan must be refused.
"""
import sys
from own_suite import Project, end, results

SOURCE = """
public class Checks implements Suite {
  record Pay(int amount) {}
  record Paid() {}
  record Charge(int amount) {}
  static final Interface<Pay> TILL = Interface.of("till", Pay.class);
  static final Interface<Paid> SHOPPER = Interface.of("shopper", Paid.class);
  static final Interface<Charge> BANK = Interface.of("bank", Charge.class);
  static class Till implements Machine<Pay> {
    public void receive(Pay pay, Context context) {
      context.send(BANK.at(0), new Charge(-pay.amount())); // The bug: the sign.
      context.send(SHOPPER.at(1), new Paid());
    }
  }
  static class Bank implements Machine<Charge> {
    public void receive(Charge charge, Context context) {}
  }
  static class Shopper implements Machine<Paid> {
    public void start(Context context) { context.send(TILL.at(0), new Pay(5)); }
    public void receive(Paid paid, Context context) {}
  }
  static class Positive implements Monitor {
    public void observe(Event event) {
      if (event instanceof Event.Sent(_, Charge charge, _)) Require.that(charge.amount() > 0, "charges are positive");
    }
  }
  static final Piece shop = Piece.real("till").bind(_ -> new Till(), TILL).start(TILL.at(0))
      .and(Piece.real("bank").bind(_ -> new Bank(), BANK).start(BANK.at(0)));
  static final Piece watched = shop.watchedBy("charges", Positive::new);
  static final Piece model = Piece.model("shop model")
      .bind(_ -> (Machine<Pay>) (_, context) -> context.send(SHOPPER.at(1), new Paid()), TILL).start(TILL.at(0));
  static final Piece shopper = Piece.real("shopper").bind(_ -> new Shopper(), SHOPPER).start(SHOPPER.at(1));
  static Check named(String name) { return Check.named(name).faults(Faults.reordering()); }
  static final Check A = named("shop.till").of(shop.hide(BANK)).refines(model).within(shopper);
  static final Check B = named("shop.shopper").of(shopper).within(model.watchedBy("charges", Positive::new));
  public List<Check> checks() { return List.of(A, B, named("whole").of(watched.and(shopper))); }
  public List<Plan> plans() { return List.of(Plan.named("shop").about(watched, shopper).by(A, B)ANY_SIZE); }
}
"""
project = Project(SOURCE.replace("ANY_SIZE", "" if "control" in sys.argv else '.atAnySize("shoppers do not meet")'))
plan, whole = project.verb("check", "shop", "--threads", "2"), project.check("whole")
print(plan.stdout, plan.stderr)
if results(whole) != ["violated"]: end(2, "the whole has no violation")
end(int(plan.returncode == 0), "the plan exits with %d, and the whole, at the very size checked, has \"%s\"" % (plan.returncode, whole["checks"][0]["violation"]))
