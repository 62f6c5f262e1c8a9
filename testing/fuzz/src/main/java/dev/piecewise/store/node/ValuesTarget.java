package dev.piecewise.store.node;

import dev.piecewise.fuzz.AnyValue;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** The store's messages and stored rows: what is read can be written, and reads back the same. */
public final class ValuesTarget implements Target {
  private final Codec codec = NodeWiring.codec();

  @Override
  public void run(byte[] input) {
    Object value;
    try {
      value = codec.decode(input);
    } catch (MalformedValue _) {
      return;
    }
    byte[] written = codec.encode(value);
    Object again = codec.decode(written);
    Require.that(value.equals(again), "a value survives a round trip");
    if (value instanceof Envelope envelope && envelope.to() != null) {
      Require.that(
          envelope.to().equals(codec.addressOf(input, 0, input.length)),
          "a message is routed by its own address");
    }
  }

  @Override
  public List<byte[]> seeds() {
    var any = new AnyValue(new Random(1), List.of(Log.REPLICA, Table.REPLICA));
    var seeds = new ArrayList<byte[]>();
    var types = codec.types().stream().sorted(Comparator.comparing(Class::getName)).toList();
    for (Class<?> type : types) {
      for (int example = 0; example < 3 && type.isRecord(); example++) {
        any.of(type).map(codec::encode).ifPresent(seeds::add);
      }
    }
    return seeds;
  }
}
