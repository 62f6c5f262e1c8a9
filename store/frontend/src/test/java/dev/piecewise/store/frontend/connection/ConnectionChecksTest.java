package dev.piecewise.store.frontend.connection;

import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.store.frontend.connection.checks.ConnectionChecks;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class ConnectionChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new ConnectionChecks());
  }
}
