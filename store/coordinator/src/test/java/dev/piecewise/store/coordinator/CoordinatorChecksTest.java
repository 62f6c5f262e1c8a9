package dev.piecewise.store.coordinator;

import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.store.coordinator.checks.CoordinatorChecks;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class CoordinatorChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new CoordinatorChecks());
  }

  @TestFactory
  Stream<DynamicTest> everyBugStaysFixed() {
    return CheckTests.staysFixed(new CoordinatorChecks(), Path.of("traces"));
  }
}
