package dev.piecewise.store.client;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;

/** Replies, as the audit and the operator's verbs read them. */
public final class RepliesTarget implements Target {
  @Override
  public void run(byte[] input) {
    ByteBuffer bytes = ByteBuffer.wrap(input);
    try {
      int read = 0;
      while (Resp.decode(bytes) != null) {
        Require.that(bytes.position() > read, "a reply has bytes");
        read = bytes.position();
      }
      Require.that(bytes.position() == read, "half a reply is left for later");
    } catch (ProtocolException _) {
      // Refused.
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts("+OK\r\n-ERR no\r\n:-5\r\n$-1\r\n", "*2\r\n$1\r\na\r\n*1\r\n:1\r\n*-1\r\n");
  }
}
