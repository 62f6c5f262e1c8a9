package dev.piecewise.checker.search;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Map;

/** A state as a search saw it, before it decided that some deliveries had left copies in flight. */
record ViewWithoutCopies(View state, int copies) implements View {
  @Override
  public <T> List<T> all(Class<T> type) {
    return state.all(type);
  }

  @Override
  public <T> T at(Ref<?> address, Class<T> type) {
    return state.at(address, type);
  }

  @Override
  public Map<Bytes, Object> disk(Ref<?> address) {
    return state.disk(address);
  }

  @Override
  public Map<Bytes, Object> durableDisk(Ref<?> address) {
    return state.durableDisk(address);
  }

  @Override
  public Map<Bytes, Object> olderDisk(Ref<?> address) {
    return state.olderDisk(address);
  }

  @Override
  public List<Ref<?>> changed() {
    return state.changed();
  }

  @Override
  public int inFlight() {
    return state.inFlight() - copies;
  }

  @Override
  public int crashes() {
    return state.crashes();
  }
}
