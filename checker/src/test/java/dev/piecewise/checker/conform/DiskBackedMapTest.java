package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  static final class Ticket {
    final List<String> holders = new ArrayList<>();
    final List<String> latest = holders;
  }

  @Test
  void whatIsSharedWithinAValueStaysShared() {
    SpillableMap<Bytes, Ticket> map = spillStore.create();
    var ticket = new Ticket();
    map.put(KEY, ticket);
    spill();
    assertThat(map.get(KEY)).isNotSameAs(ticket);
    map.get(KEY).latest.add("guest");
    assertThat(map.get(KEY).holders).containsExactly("guest");
  }

  record Route(Bytes from, Bytes to) implements Comparable<Route> {
    @Override
    public int compareTo(Route other) {
      return from.equals(other.from) ? to.compareTo(other.to) : from.compareTo(other.from);
    }
  }

  @Test
  void equalKeysFindOneValueWhateverTheyShare() {
    SpillableMap<Route, String> map = spillStore.create();
    map.put(new Route(KEY, KEY), "round trip");
    spill();
    assertThat(map.get(new Route(KEY, Bytes.ofLong(1)))).isEqualTo("round trip");
  }

  record Ring(List<Ring> next) {}

  @Test
  void aRecordThatLeadsToItselfIsRefused() {
    SpillableMap<Bytes, Ring> map = spillStore.create();
    var ring = new Ring(new ArrayList<>());
    ring.next().add(ring);
    map.put(KEY, ring);
    spill();
    assertThatThrownBy(() -> map.get(KEY))
        .isInstanceOf(ValidationInconclusive.class)
        .hasMessageContaining("leads to itself");
  }

  /** A value leaves memory at the second turn after its use. */
  private void spill() {
    spillStore.tidy(0);
    spillStore.tidy(0);
  }
}
