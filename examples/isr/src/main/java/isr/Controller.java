package isr;

import static isr.Contract.META;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import isr.Contract.AlterIsr;
import isr.Contract.Describe;
import isr.Contract.State;
import isr.Contract.ToController;
import java.time.Duration;
import java.util.List;

/** Names the leader and the ISR. It replaces a leader that falls silent. It never fails. */
final class Controller implements Machine<ToController> {
  private final List<Integer> brokers;
  private State state;

  Controller(List<Integer> brokers) {
    this.brokers = brokers;
    state = new State(brokers.getFirst(), 0, brokers, 0);
  }

  int leader() {
    return state.leader();
  }

  @Override
  public void start(Context context) {
    context.setTimer("session", Duration.ofSeconds(1));
  }

  @Override
  public void receive(ToController message, Context context) {
    switch (message) {
      case Describe(int broker) -> {
        if (broker == state.leader()) {
          context.setTimer("session", Duration.ofSeconds(1));
        }
        context.send(META.at(broker), state);
      }
      case AlterIsr(int version, var isr) -> {
        if (version == state.version()) {
          publish(new State(state.leader(), state.epoch(), isr, version + 1), context);
        }
      }
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    List<Integer> rest = state.isr().stream().filter(it -> it != state.leader()).toList();
    if (!rest.isEmpty()) {
      publish(new State(rest.getFirst(), state.epoch() + 1, rest, state.version() + 1), context);
    }
    start(context);
  }

  private void publish(State next, Context context) {
    state = next;
    for (int broker : brokers) {
      context.send(META.at(broker), state);
    }
  }
}
