package dev.piecewise.machine;

import java.util.Collection;
import java.util.function.Consumer;

/** Collects the steps that a {@link Spontaneous} machine offers. Any may be taken at any time. */
public interface Actions {
  /** A step that is taken sooner or later, so progress may rely on it. */
  void will(String name, Consumer<ModelContext> step);

  /** A step that may never be taken, such as a client's next request. */
  void may(String name, Consumer<ModelContext> step);

  /** A fault, such as a needless change of leader. Searches ration these, and stop them. */
  void mishap(String name, Consumer<ModelContext> step);

  /**
   * Those of a model's many things whose steps are wanted. A search wants them all. Whoever follows
   * a recording wants only the one that the next message is about, and could not wait for the rest.
   */
  default <T> Collection<T> among(Class<? super T> kind, Collection<T> all) {
    return all;
  }
}
