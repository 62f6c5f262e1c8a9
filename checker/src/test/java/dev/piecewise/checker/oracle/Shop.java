package dev.piecewise.checker.oracle;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A generated till, shopper and assumed bank, with a plan for them that may or may not be sound.
 * These have what the naive enumerator lacks: drivers, abstractions, and factories with settings.
 *
 * @param real how the till counts
 * @param modelled how its model counts, and what the shopper expects
 * @param rounding what a created clerk adds to each total, in the whole
 * @param checkedRounding the same in the till's check
 * @param bankInside whether the till's check hides the bank inside its subject
 * @param forbidden the message that the monitor objects to
 * @param twist what else the plan or the till has
 */
record Shop(
    Rule real,
    Rule modelled,
    Erasure erasure,
    Clerks clerks,
    int rounding,
    int checkedRounding,
    boolean bankInside,
    Place place,
    Object forbidden,
    Ref<Total> shopperAt,
    List<Order> orders,
    Twist twist,
    boolean anySize) {
  private static final Interface<Order> TILL = Interface.of("till", Order.class);
  private static final Interface<Total> SHOPPER = Interface.of("shopper", Total.class);
  private static final Interface<Charge> BANK = Interface.of("bank", Charge.class);
  private static final Interface<Sum> CLERK = Interface.of("clerk", Sum.class);

  /** They look alike, and only a collection holds them. */
  private static final List<Rounding> ROUNDINGS = List.of(new Rounding(), new Rounding());

  private static final class Rounding {}

  enum Twist {
    NONE,
    /** The whole's monitor sees what the clerks are told, and objects to a sum. */
    WATCHED_CLERKS,
    /** A clerk's rounding is a constant. */
    CONSTANTS,
    /** The model erases the amounts of totals, on which the shopper depends. */
    ERASED_TOTALS
  }

  sealed interface Order {}

  record Pay(int id, int amount) implements Order {}

  /** It gets no answer. */
  record Tip() implements Order {}

  record Total(int amount) {}

  record Charge(int amount) {}

  record Sum(int amount) {}

  /** Which payments count only once, and whether tips count. */
  record Rule(boolean byId, boolean byAmount, boolean tips) {}

  enum Erasure {
    NOTHING,
    IDS,
    TIPS,
    CHARGES
  }

  /** Who tells the shopper the total: the till, or a clerk on a hidden interface. */
  enum Clerks {
    NONE,
    STARTED,
    CREATED
  }

  /** Where the checks have the monitor that the whole has on its till. */
  enum Place {
    NO_MONITOR,
    TILL,
    SUBJECT,
    MODEL
  }

  static Shop draw(long seed) {
    var random = new SplittableRandom(seed);
    Rule modelled = rule(random);
    Clerks clerks = oneOf(random, Clerks.NONE, Clerks.NONE, Clerks.STARTED, Clerks.CREATED);
    int rounding = random.nextInt(2);
    var orders = new ArrayList<Order>();
    if (random.nextBoolean()) {
      orders.add(new Tip());
    }
    Stream.generate(() -> new Pay(random.nextInt(3), random.nextInt(1, 3)))
        .limit(random.nextInt(2, 4))
        .forEach(orders::add);
    return new Shop(
        random.nextBoolean() ? modelled : rule(random),
        modelled,
        oneOf(random, Erasure.values()),
        clerks,
        rounding,
        random.nextInt(4) == 0 ? 1 - rounding : rounding,
        random.nextBoolean(),
        random.nextBoolean() ? Place.NO_MONITOR : oneOf(random, Place.values()),
        random.nextBoolean() ? new Charge(random.nextInt(1, 4)) : new Total(random.nextInt(1, 7)),
        // On a local link the sender counts, and a model has no clerk.
        SHOPPER.at(clerks == Clerks.NONE ? random.nextInt(2) : 1),
        List.copyOf(orders),
        Twist.NONE,
        false);
  }

  /** One with a twist, and with the clerks and the monitor that give it an effect. */
  static Shop drawTwisted(long seed) {
    Shop plain = draw(seed);
    var random = new SplittableRandom(~seed);
    Twist twist = oneOf(random, Twist.WATCHED_CLERKS, Twist.CONSTANTS, Twist.ERASED_TOTALS);
    return new Shop(
        plain.real,
        plain.modelled,
        plain.erasure,
        twist == Twist.CONSTANTS ? Clerks.CREATED : oneOf(random, Clerks.STARTED, Clerks.CREATED),
        plain.rounding,
        random.nextInt(2),
        plain.bankInside,
        twist == Twist.WATCHED_CLERKS ? oneOf(random, Place.values()) : plain.place,
        plain.forbidden,
        SHOPPER.at(1),
        plain.orders,
        twist,
        random.nextBoolean());
  }

  private static Rule rule(SplittableRandom random) {
    return new Rule(random.nextBoolean(), random.nextBoolean(), random.nextBoolean());
  }

  @SafeVarargs
  private static <T> T oneOf(SplittableRandom random, T... options) {
    return options[random.nextInt(options.length)];
  }

  Plan plan() {
    // At any size, a plan assumes that settings make no difference.
    Piece till = till(anySize ? rounding : checkedRounding, place == Place.TILL);
    Piece subject =
        watched(bankInside ? till.and(bank()).hide(BANK) : till, place == Place.SUBJECT);
    Piece model = watched(tillModel(), place == Place.MODEL);
    Piece driver = shopper(Piece.model("shopper model"), false);
    Plan plan = anySize ? Plan.named("shop").atAnySize("there is only one") : Plan.named("shop");
    if (erasure != Erasure.NOTHING && twist != Twist.ERASED_TOTALS) {
      plan = plan.assumingErasureHarmless(tillModel(), "the bank ignores charges");
    }
    return plan.about(wholeTill(), realShopper())
        .assuming(bank(), "takes any charge")
        .by(
            check("till", subject)
                .refines(tillModel())
                .within(bankInside ? driver : driver.and(bank())),
            check("shopper", realShopper()).refines(driver).within(model.and(bank())));
  }

  Check whole() {
    return check("whole", wholeTill().and(realShopper()).and(bank()));
  }

  private static Check check(String name, Piece subject) {
    return Check.named(name).of(subject).faults(Faults.reordering());
  }

  private Piece wholeTill() {
    return till(rounding, place != Place.NO_MONITOR);
  }

  private Piece watched(Piece piece, boolean isWatched) {
    Object message = twist == Twist.WATCHED_CLERKS ? new Sum(1) : forbidden;
    return isWatched ? piece.watchedBy("forbids", () -> new Forbids(message)) : piece;
  }

  private Piece till(int rounds, boolean isWatched) {
    Object added = twist == Twist.CONSTANTS ? ROUNDINGS.get(rounds) : rounds;
    Piece open =
        Piece.real("till")
            .bind(_ -> new Till(this), TILL)
            .bind(self -> new Clerk(shopperAt, self.name().equals("started") ? 0 : added), CLERK)
            .start(TILL.at(0), CLERK.at(0, "started"));
    return twist == Twist.WATCHED_CLERKS
        ? watched(open, isWatched).hide(CLERK)
        : watched(open.hide(CLERK), isWatched);
  }

  private Piece tillModel() {
    return Piece.model("till model")
        .share(
            () ->
                erasure == Erasure.NOTHING && twist != Twist.ERASED_TOTALS
                    ? new TillModel(this)
                    : new ErasingModel(this),
            List.of(TILL.at(0)));
  }

  private Piece realShopper() {
    return shopper(Piece.real("shopper"), true);
  }

  private Piece shopper(Piece empty, boolean counts) {
    return empty.bind(_ -> new Shopper(this, counts), SHOPPER).start(shopperAt);
  }

  private static Piece bank() {
    return Piece.model("any bank")
        .bind(_ -> (Machine<Charge>) (_, _) -> {}, BANK)
        .start(BANK.at(2));
  }

  private static final class Ledger {
    private final Rule rule;
    private final List<Pay> seen = new ArrayList<>();
    private int total;

    Ledger(Rule rule) {
      this.rule = rule;
    }

    void take(Order order) {
      if (order instanceof Pay pay) {
        var key = new Pay(rule.byId ? pay.id : 0, rule.byAmount ? pay.amount : 0);
        total += (rule.byId || rule.byAmount) && seen.contains(key) ? 0 : pay.amount;
        seen.add(key);
      } else if (rule.tips) {
        total++;
      }
    }
  }

  private static final class Till implements Machine<Order> {
    private final Shop shop;
    private final Ledger ledger;

    Till(Shop shop) {
      this.shop = shop;
      ledger = new Ledger(shop.real);
    }

    @Override
    public void receive(Order order, Context context) {
      ledger.take(order);
      if (order instanceof Pay pay) {
        context.send(BANK.at(2), new Charge(pay.amount));
        switch (shop.clerks) {
          case NONE -> context.send(shop.shopperAt, new Total(ledger.total));
          case STARTED -> context.send(CLERK.at(0, "started"), new Sum(ledger.total));
          case CREATED -> context.send(context.create(CLERK), new Sum(ledger.total));
        }
      }
    }
  }

  private record Clerk(Ref<Total> shopper, Object rounding) implements Machine<Sum> {
    @Override
    public void receive(Sum sum, Context context) {
      int added = rounding instanceof Integer number ? number : ROUNDINGS.indexOf(rounding);
      context.send(shopper, new Total(sum.amount + added));
    }
  }

  private static class TillModel implements SharedModel<Order> {
    final Shop shop;
    private final Ledger ledger;
    private final List<Total> owed = new ArrayList<>();

    TillModel(Shop shop) {
      this.shop = shop;
      ledger = new Ledger(shop.modelled);
    }

    @Override
    public void receive(Order order, Context context) {
      ledger.take(order);
      if (order instanceof Pay pay) {
        if (!shop.bankInside && shop.erasure != Erasure.CHARGES) {
          context.send(BANK.at(2), new Charge(pay.amount));
        }
        owed.add(new Total(ledger.total));
      }
    }

    @Override
    public void offer(Actions actions) {
      if (!owed.isEmpty()) {
        actions.will("answer", context -> context.send(shop.shopperAt, owed.removeFirst()));
      }
    }

    @Override
    public void crashed(int node, Crash crash) {}
  }

  private static final class ErasingModel extends TillModel {
    ErasingModel(Shop shop) {
      super(shop);
    }

    @Override
    public Optional<Object> abstractionOf(Object message) {
      return switch (message) {
        case Pay pay when shop.erasure == Erasure.IDS -> Optional.of(new Pay(0, pay.amount));
        case Tip _ when shop.erasure == Erasure.TIPS -> Optional.empty();
        case Charge _ when shop.erasure == Erasure.CHARGES -> Optional.empty();
        case Total _ when shop.twist == Twist.ERASED_TOTALS -> Optional.of(new Total(0));
        default -> Optional.of(message);
      };
    }
  }

  private static final class Shopper implements Machine<Total> {
    private final Shop shop;
    private final boolean counts;
    private final Ledger expected;
    private int sent;

    Shopper(Shop shop, boolean counts) {
      this.shop = shop;
      this.counts = counts;
      expected = new Ledger(shop.modelled);
    }

    @Override
    public void start(Context context) {
      while (sent < shop.orders.size()) {
        Order order = shop.orders.get(sent++);
        expected.take(order);
        context.send(TILL.at(0), order);
        if (order instanceof Pay) {
          return;
        }
      }
    }

    @Override
    public void receive(Total total, Context context) {
      Require.that(!counts || total.amount == expected.total, "the total is right");
      start(context);
    }
  }

  private record Forbids(Object forbidden) implements Monitor {
    @Override
    public void observe(Event event) {
      Require.that(
          !(event instanceof Event.Sent sent && sent.message().equals(forbidden)),
          "nobody sends the forbidden message");
    }
  }
}
