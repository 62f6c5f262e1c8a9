package dev.piecewise.store.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.nio.ByteBuffer;
import java.util.List;

/** A socket's reply to a request beyond its share. There may be a million of these a second. */
enum Refusal {
  /** An earlier copy may have committed, sent by a library or a proxy unknown to the caller. */
  OF_A_TRANSACTION("txn", ErrorReplies.IN_DOUBT),
  OF_A_STATUS("txn.status", ErrorReplies.TRY_AGAIN),
  OF_A_READ("get", ErrorReplies.REFUSED);

  static final List<Refusal> USUAL = List.of(OF_A_TRANSACTION, OF_A_READ);

  /** In the same order, the commands that are refused by their names alone. */
  static final List<Bytes> USUAL_COMMANDS = USUAL.stream().map(it -> Bytes.of(it.command)).toList();

  private final String command;
  private final String text;

  @SuppressWarnings("ImmutableEnumChecker") // Bytes are immutable.
  private final Bytes line;

  Refusal(String command, RespReply.Problem problem) {
    this.command = command;
    this.text = problem.text();
    this.line = Bytes.of("-" + text + "\r\n");
  }

  static Refusal of(Call call) {
    if (onlyAsks(call)) {
      return OF_A_STATUS;
    }
    return call instanceof Call.Concurrent ? OF_A_TRANSACTION : OF_A_READ;
  }

  /**
   * The same words, for the reply to a request that was not shed. And a node that is not ready
   * refuses a PING in the word for which the library keeps its connection.
   */
  static RespReply inPlaceOf(RespReply reply, ParsedRequest request, ClientLibrary library) {
    if (library.closesOnAFailedPing()
        && request instanceof Call.Failing
        && reply instanceof RespReply.Problem(String text)) {
      return new RespReply.Problem(text.replaceFirst("^REFUSED ", "TRYAGAIN "));
    }
    // One that was refused as it was parsed has its word already.
    return reply.equals(ErrorReplies.TRY_AGAIN)
            && !onlyAsks(request)
            && !(request instanceof Call.Refused)
        ? OF_A_TRANSACTION.problem()
        : reply;
  }

  private static boolean onlyAsks(ParsedRequest request) {
    return request instanceof Call.Concurrent(Command.Status _);
  }

  RespReply.Problem problem() {
    return new RespReply.Problem(text);
  }

  static byte[] linesOf(List<Refusal> refusals) {
    int length = 0;
    for (Refusal refusal : refusals) {
      length += refusal.line.length();
    }
    var lines = ByteBuffer.allocate(length);
    for (Refusal refusal : refusals) {
      lines.put(refusal.line.unwrap());
    }
    return lines.array();
  }
}
