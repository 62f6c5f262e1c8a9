package dev.piecewise.store.table.checks;

import dev.piecewise.checker.junit.CheckTests;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class TableChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new TableChecks());
  }
}
