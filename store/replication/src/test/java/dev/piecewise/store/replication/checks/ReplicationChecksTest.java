package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class ReplicationChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new ReplicationChecks());
  }

  @TestFactory
  Stream<DynamicTest> everyBugStaysFixed() {
    return CheckTests.staysFixed(new ReplicationChecks(), Path.of("traces"));
  }
}
