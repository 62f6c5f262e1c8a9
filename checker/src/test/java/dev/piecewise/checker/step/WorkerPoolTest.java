package dev.piecewise.checker.step;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Options;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  /** Other languages throw so at will. A search that overlooked it would lose states, and pass. */
  @Test
  void anUndeclaredExceptionInAnotherThreadIsNotLost() {
    try (var workerPool = new WorkerPool(Options.standard())) {
      assertThatThrownBy(() -> workerPool.together(2, WorkerPoolTest::throwInTheSecond))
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
