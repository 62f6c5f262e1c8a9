package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class PlacementChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new PlacementChecks());
  }

  @TestFactory
  Stream<DynamicTest> oldBugsStayFixed() {
    return CheckTests.staysFixed(new PlacementChecks(), Path.of("traces"));
  }
}
