package dev.piecewise.store.identity.checks;

import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class IdentityChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new IdentityChecks());
  }

  @TestFactory
  Stream<DynamicTest> oldBugsStayFixed() {
    return CheckTests.staysFixed(new IdentityChecks(), Path.of("traces"));
  }
}
