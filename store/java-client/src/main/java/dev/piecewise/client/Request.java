package dev.piecewise.client;

import dev.piecewise.client.NodeConnection.Keyword;
import java.util.List;

/**
 * A command with its arguments.
 *
 * @param keys those for which it may have to wait
 * @param affinity shared by the pages of one scan
 */
record Request(
    Keyword command, List<String> arguments, List<String> keys, NodeConnections.Affinity affinity) {
  Request(Keyword command, List<String> arguments, List<String> keys) {
    this(command, arguments, keys, new NodeConnections.Affinity());
  }

  Request {
    for (String argument : arguments) {
      // Lettuce would send a question mark, so that different texts became one.
      if (argument.codePoints().anyMatch(it -> Character.getType(it) == Character.SURROGATE)) {
        throw new IllegalArgumentException(
            "an id, key or value has half of a surrogate pair, which UTF-8 cannot encode");
      }
    }
  }
}
