package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.ClientBehaviour.command;

import dev.piecewise.audit.history.Recorder.Connection;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Overwrites and deletes, which lists never do, and now and then with a large value. A slate is two
 * keys that one scribe writes together, and anyone reads.
 */
final class RegisterClient implements ClientBehaviour {
  private static final int WRITES_PER_SLATE = 8;
  private static final int LONGEST_VALUE_BYTES = 16 << 10;

  private final Names names;
  private final RandomGenerator random;

  /** Null if it needs a new one, as it does once a write is left in doubt. */
  private List<String> slate;

  RegisterClient(Names names, RandomGenerator random) {
    this.names = names;
    this.random = random;
  }

  @Override
  public void act(Connection connection) throws IOException {
    if (random.nextBoolean()) {
      connection.call(command("MGET", names.someSlate(random)));
      return;
    }
    List<String> keys = slate == null ? names.newSlate() : slate;
    slate = null;
    boolean done = !connection.call(write(keys)).asksAgain();
    if (done && random.nextInt(WRITES_PER_SLATE) > 0) {
      slate = keys;
    }
  }

  private List<String> write(List<String> keys) {
    if (random.nextInt(3) == 0) {
      return command("DEL", keys);
    }
    int padding = random.nextInt(8) == 0 ? random.nextInt(LONGEST_VALUE_BYTES) : 0;
    String value = names.newElement() + ".".repeat(padding);
    return List.of("MSET", keys.get(0), value, keys.get(1), value);
  }
}
