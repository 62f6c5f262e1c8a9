package dev.piecewise.runtime;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.util.Queue;
import java.util.function.Consumer;

/** A machine that runs each {@link Order} it is sent, and reports every other input. */
final class Puppet implements Machine<Object> {
  static final Interface<Object> ON_LOOP = Interface.of("on loop", Object.class);
  static final Interface<Object> ALIAS = Interface.of("alias", Object.class);
  static final Interface<Object> ON_STORAGE = Interface.of("on storage", Object.class);
  static final Interface<Object> BY_NAME = Interface.of("by name", Object.class);
  static final Interface<Object> NAMESAKE = Interface.of("namesake", Object.class);

  static final Interface<Object> APART = Interface.of("apart", Object.class);

  interface Order extends Consumer<Context> {}

  record Heard(Ref<?> by, Object input) {}

  private final Queue<Heard> heard;
  private final Order onStart;

  Puppet(Queue<Heard> heard, Order onStart) {
    this.heard = heard;
    this.onStart = onStart;
  }

  @Override
  public void start(Context context) {
    onStart.accept(context);
  }

  @Override
  public void receive(Object message, Context context) {
    if (message instanceof Order order) {
      order.accept(context);
    } else {
      heard.add(new Heard(context.self(), message));
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    receive(reminder, context);
  }
}
