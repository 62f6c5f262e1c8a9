package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.SpillableMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskBackedMapTest {
  private static final Bytes KEY = Bytes.ofLong(1);

  private SpillStore spillStore;

  @BeforeEach
  void open(@TempDir Path folder) {
    spillStore = new SpillStore(folder, 0);
  }

  @AfterEach
  void close() {
    spillStore.close();
  }

  @Test
  void aChangeInPlaceAfterACeilingIsKept() {
    SpillableMap<Bytes, List<String>> map = spillStore.create();
    var fresh = new ArrayList<String>();
    map.put(KEY, fresh);
    assertThat(map.ceiling(Bytes.ofLong(0))).isEqualTo(KEY);
    fresh.add("after put");
    spill();
    List<String> stored = map.get(KEY);
    assertThat(map.ceiling(Bytes.ofLong(2))).isNull();
    stored.add("after get");
    spill();
    assertThat(map.get(KEY)).isNotSameAs(stored).containsExactly("after put", "after get");
  }

  /** A value leaves memory at the second turn after its use. */
  private void spill() {
    spillStore.tidy(0);
    spillStore.tidy(0);
  }
}
