package dev.piecewise.checker.conform;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The steps that a model offers. Whether they are duties or faults does not bear on safety. */
final class EnabledActions implements Actions {
  final List<String> names = new ArrayList<>();
  final List<Consumer<ModelContext>> steps = new ArrayList<>();

  /** Null for all of them. */
  private final List<?> topics;

  private EnabledActions(Spontaneous model, List<?> topics) {
    this.topics = topics;
    model.offer(this);
  }

  static EnabledActions whole(Spontaneous model) {
    return new EnabledActions(model, null);
  }

  static EnabledActions about(List<?> topics, Spontaneous model) {
    return new EnabledActions(model, topics);
  }

  @Override
  @SuppressWarnings({"unchecked", "CollectionIncompatibleType"}) // It is in a collection of T.
  public <T> Collection<T> among(Class<? super T> kind, Collection<T> all) {
    if (topics == null) {
      return all;
    }
    var wanted = new ArrayList<T>();
    for (Object topic : topics) {
      if (kind.isInstance(topic) && all.contains(topic) && !wanted.contains(topic)) {
        wanted.add((T) topic);
      }
    }
    return wanted;
  }

  @Override
  public void will(String name, Consumer<ModelContext> step) {
    names.add(name);
    steps.add(step);
  }

  @Override
  public void may(String name, Consumer<ModelContext> step) {
    will(name, step);
  }

  @Override
  public void mishap(String name, Consumer<ModelContext> step) {
    will(name, step);
  }
}
