package isr;

import static isr.Contract.META;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import isr.Contract.AlterIsr;
import isr.Contract.State;
import isr.Contract.ToController;
import java.util.List;

/** A controller that may replace the leader at any time, by any member of the ISR. */
final class ControllerModel implements Machine<ToController>, Spontaneous {
  private final List<Integer> brokers;
  private State state;

  ControllerModel(List<Integer> brokers) {
    this.brokers = brokers;
    state = new State(brokers.getFirst(), 0, brokers, 0);
  }

  @Override
  public void receive(ToController message, Context context) {
    if (message instanceof AlterIsr(int version, var isr) && version == state.version()) {
      state = new State(state.leader(), state.epoch(), isr, version + 1);
    }
  }

  @Override
  public void offer(Actions actions) {
    List<Integer> rest = state.isr().stream().filter(it -> it != state.leader()).toList();
    for (int next : rest) {
      actions.mishap(
          "elect " + next,
          _ -> state = new State(next, state.epoch() + 1, rest, state.version() + 1));
    }
    for (int broker : brokers) {
      actions.will("tell " + broker, c -> c.send(META.at(broker), state));
    }
  }
}
