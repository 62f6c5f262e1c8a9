package dev.piecewise.store.proof;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** The store's checks that {@link CheckTests#of} leaves out, since each takes minutes. */
@Tag("long")
class OnRequestChecksTest {
  @TestFactory
  Stream<DynamicTest> everyCheckHolds() {
    return Suite.all().stream().flatMap(OnRequestChecksTest::testsOf);
  }

  private static Stream<DynamicTest> testsOf(Suite suite) {
    Options options =
        Options.standard().traces(Path.of("target", "traces")).suite(suite.getClass());
    return suite.checks().stream()
        .filter(check -> check.occasion() == Check.Occasion.ON_REQUEST && !check.isPrompt())
        .map(
            check ->
                DynamicTest.dynamicTest(
                    check.name(), () -> CheckTests.assertPasses(check, options)));
  }
}
