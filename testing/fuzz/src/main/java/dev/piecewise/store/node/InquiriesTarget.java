package dev.piecewise.store.node;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.net.ClusterIdQuery;
import io.netty.buffer.Unpooled;
import java.util.List;

/** A peer's answer to an inquiry: ignored, or else understood exactly as it was written. */
public final class InquiriesTarget implements Target {
  /** The frame's kind, the format's version and the node. */
  private static final String HEADER = "\021\0\0\0\3\0\0\0\1";

  private final ClusterConfig config =
      new ClusterConfig(
          "books",
          1,
          List.of(new ClusterConfig.Member(Address.parse("a:1"), Address.parse("a:2"), false)),
          null);

  @Override
  public void run(byte[] input) {
    ClusterIdQuery.Answer.read(Unpooled.wrappedBuffer(input)).ifPresent(this::parse);
  }

  private void parse(ClusterIdQuery.Answer answer) {
    ClusterBinding.parse(config, answer.cluster(), answer.details())
        .ifPresent(
            parsed ->
                Require.that(
                    answer.cluster().equals(config.layout() + parsed.suffix()),
                    "an identity has one spelling"));
  }

  @Override
  public List<byte[]> seeds() {
    String start = HEADER + config.layout();
    return Target.texts(
        start + "\n",
        start + "/prepared-0123456789abcdef/retention-60s\n",
        start + "/founding-0123456789abcdef/retention-9999999999s\n",
        start + "/founding-0123456789abcdef/retention-3600s\nfedcba9876543210");
  }
}
