package dev.piecewise.store.server.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * Follows the last reply to a part of a pipeline of redis-py. It is not RESP, so redis-py raises an
 * error that quotes it, and hangs up. After a mere close, or NOAUTH, it would send the whole
 * pipeline again.
 */
enum PipelineCut {
  STOP("the node is stopping"),
  MEMORY("the node has no memory left for this client"),
  LOGIN("NOAUTH: the node has ended this login");

  private final String reason;

  PipelineCut(String reason) {
    this.reason = reason;
  }

  byte[] line() {
    return ("INDOUBT " + reason + ", and may have run the first part of this pipeline\r\n")
        .getBytes(US_ASCII);
  }
}
