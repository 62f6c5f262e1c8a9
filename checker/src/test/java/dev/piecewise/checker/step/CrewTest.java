package dev.piecewise.checker.step;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Options;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CrewTest {
  /** Other languages throw so at will. A search that overlooked it would lose states, and pass. */
  @Test
  void anUndeclaredExceptionInAnotherThreadIsNotLost() {
    try (var crew = new Crew(Options.standard())) {
      assertThatThrownBy(() -> crew.together(2, CrewTest::throwInTheSecond))
          .hasCauseInstanceOf(IOException.class);
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Exception> void throwInTheSecond(int index) throws T {
    if (index == 1) {
      throw (T) new IOException();
    }
  }
}
