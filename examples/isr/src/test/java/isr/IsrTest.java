package isr;

import dev.piecewise.checker.junit.CheckTests;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class IsrTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return CheckTests.of(new IsrChecks());
  }
}
