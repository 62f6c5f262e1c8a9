package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class ParticipantChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new ParticipantChecks());
  }

  @TestFactory
  Stream<DynamicTest> oldBugsStayFixed() {
    return CheckTests.staysFixed(new ParticipantChecks(), Path.of("traces"));
  }
}
