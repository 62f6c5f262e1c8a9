package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Codec;
import java.util.List;

/** The words of {@code PIECEWISE CHANGE}: refused, or a change that reaches the directory whole. */
public final class ChangesTarget implements Target {
  private final Codec codec = NodeWiring.codec();

  @Override
  public void run(byte[] input) {
    List<String> words = List.of(new String(input, UTF_8).split(" ", -1));
    if (words.size() < 2) {
      return;
    }
    Object change;
    try {
      change = ChangeSubmitter.parse(words.getFirst(), words.subList(1, words.size()));
    } catch (IllegalArgumentException _) {
      return;
    }
    Require.that(change.equals(codec.decode(codec.encode(change))), "a change can be sent");
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts("SPLIT 7 450", "move 7 0 1 2", "DRAIN 3", "JOIN a:1 10.0.0.1:7900 true");
  }
}
