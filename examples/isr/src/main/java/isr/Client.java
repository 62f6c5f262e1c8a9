package isr;

import static isr.Contract.CLIENT;
import static isr.Contract.LOG;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import isr.Contract.Acked;
import isr.Contract.Consume;
import isr.Contract.Consumed;
import isr.Contract.Produce;
import isr.Contract.ToClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Produces all its values at once, and reads each back once it is acknowledged. */
final class Client implements Machine<ToClient> {
  private final List<Integer> brokers;
  private final int values;
  final Map<Integer, Integer> acked = new TreeMap<>();
  final Map<Integer, Integer> read = new TreeMap<>();

  Client(List<Integer> brokers, int values) {
    this.brokers = brokers;
    this.values = values;
  }

  boolean isDone() {
    return read.size() == values;
  }

  @Override
  public void start(Context context) {
    remind("again", context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    for (int broker : brokers) {
      for (int value = 1; value <= values; value++) {
        if (!acked.containsValue(value)) {
          context.send(LOG.at(broker), new Produce(context.self(CLIENT), value));
        }
      }
      for (int offset : acked.keySet()) {
        if (!read.containsKey(offset)) {
          context.send(LOG.at(broker), new Consume(context.self(CLIENT), offset));
        }
      }
    }
    if (!isDone()) {
      context.setTimer("again", Duration.ofMillis(100));
    }
  }

  @Override
  public void receive(ToClient message, Context context) {
    switch (message) {
      case Acked(int value, int offset) ->
          Require.ofSender(
              acked.computeIfAbsent(offset, _ -> value) == value, "an offset has one value");
      case Consumed(int offset, int value) -> {
        Require.ofSender(acked.get(offset) == value, "what is read is what was acknowledged");
        read.put(offset, value);
      }
    }
  }
}
