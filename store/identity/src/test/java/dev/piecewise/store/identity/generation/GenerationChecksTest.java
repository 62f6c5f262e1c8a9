package dev.piecewise.store.identity.generation;

import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.store.identity.generation.checks.GenerationChecks;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class GenerationChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new GenerationChecks());
  }
}
