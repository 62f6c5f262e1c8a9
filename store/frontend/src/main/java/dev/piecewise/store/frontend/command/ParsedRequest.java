package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;

/**
 * What a request asks for. Nearly all are a {@link Call} for the connection's machine. The others
 * are for the socket itself, once everything before them is answered.
 */
public sealed interface ParsedRequest
    permits Call, ParsedRequest.Goodbye, ParsedRequest.Admin, ParsedRequest.Report {
  /** Write this, and close. */
  record Goodbye(RespReply reply) implements ParsedRequest {}

  /**
   * A question whose answer may be large, or take a moment. A client gets one at a time, and only
   * while it reads.
   */
  record Report(SessionRequest request) implements ParsedRequest {
    /** What takes its place inside MULTI, where all replies are written at once. */
    public Call insideMulti() {
      return request instanceof SessionRequest.Info
          ? new Call.Local(request)
          : new Call.Refused(ErrorReplies.NOT_IN_MULTI);
    }
  }

  /** A question for this node's operator interface. */
  record Admin(List<Bytes> arguments) implements ParsedRequest {
    /** That of {@code PIECEWISE PROVE challenge}, which the socket answers itself. */
    public Optional<Bytes> challenge() {
      return arguments.size() == 2 && arguments.getFirst().utf8().equalsIgnoreCase("PROVE")
          ? Optional.of(arguments.getLast())
          : Optional.empty();
    }
  }
}
