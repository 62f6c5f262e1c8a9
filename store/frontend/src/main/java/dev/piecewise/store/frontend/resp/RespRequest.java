package dev.piecewise.store.frontend.resp;

import dev.piecewise.machine.Bytes;
import java.util.List;

/** What a {@link RequestReader} finds in a client's bytes. */
public sealed interface RespRequest {
  /** A command's name and its arguments. */
  record Words(List<Bytes> words) implements RespRequest {}

  /**
   * A request that was read to its end but not kept. The next one can still be read.
   *
   * @param name its first word, or empty if that was itself too long
   */
  record Oversized(Bytes name, String reason) implements RespRequest {}

  /** Bytes that are not the protocol. Nothing after them can be trusted. */
  record Malformed(String reason) implements RespRequest {
    public RespReply reply() {
      return RespReply.error("Protocol error: " + reason);
    }
  }
}
