package queue;

import static queue.Contract.CUSTOMER;
import static queue.Contract.DISPENSER;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class QueueTest implements Suite {
  static final Piece REAL =
      Piece.real("dispenser").bind(_ -> new Dispenser(), DISPENSER).start(DISPENSER.at(0));
  static final Piece MODEL =
      Piece.model("model").bind(_ -> new DispenserModel(), DISPENSER).start(DISPENSER.at(0));
  static final Piece CUSTOMERS =
      Piece.real("customers")
          .bind(_ -> new Customer(), CUSTOMER)
          .start(CUSTOMER.at(1), CUSTOMER.at(2));

  @Override
  public List<Check> checks() {
    return List.of(
        check("dispenser").of(REAL).refines(MODEL).within(CUSTOMERS),
        check("customers").of(CUSTOMERS).within(MODEL).finishes("all served", QueueTest::served));
  }

  static Check check(String name) {
    return Check.named(name)
        .faults(Faults.lossy())
        .reaches("all served", QueueTest::served)
        .search(Search.exhaustive(Bounds.standard().timers(2).duplicates(1)));
  }

  static boolean served(View view) {
    return view.all(Customer.class).stream().allMatch(Customer::isServed);
  }

  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(this);
  }

  @TestFactory
  Stream<DynamicTest> oldBugsStayFixed() {
    return CheckTests.staysFixed(this, Path.of("traces"));
  }
}
