package dev.piecewise.checker.packed;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.WorkerPool;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class StateSetTest {
  /** A closed pool makes it fail at the point where a full heap does. */
  @Test
  void onceItHasFailedToGrowNoOtherThreadTriesWithATinyTable() {
    Options options = Options.standard().threads(2);
    var workerPool = new WorkerPool(options);
    workerPool.close();
    var stateSet = new StateSet(workerPool, options);
    for (int blocks = 0; blocks < 16; blocks++) {
      stateSet.newBlock(0);
    }
    stateSet.size.set(stateSet.table.length);

    assertThatThrownBy(stateSet::grow).isInstanceOf(RejectedExecutionException.class);
    assertThatThrownBy(stateSet::grow).hasMessage(ResourceLimits.OUT_OF_MEMORY);
  }
}
