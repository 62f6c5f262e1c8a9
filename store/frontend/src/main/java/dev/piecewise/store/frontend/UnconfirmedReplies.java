package dev.piecewise.store.frontend;

import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/**
 * What a node that may not serve says in place of the store's answers. They may come from a history
 * that the cluster has given up while the request was under way. The same is said in place of an
 * answer that there is no memory to send.
 */
final class UnconfirmedReplies {
  /** These say nothing of the data. */
  private static final List<RespReply> TRUE_IN_ANY_HISTORY =
      List.of(
          RespReply.QUEUED,
          ErrorReplies.REFUSED,
          ErrorReplies.TRY_AGAIN,
          ErrorReplies.NOT_IN_MULTI,
          ErrorReplies.EXEC_ALONE,
          ErrorReplies.EARLIER_ERRORS);

  private UnconfirmedReplies() {}

  static RespReply inPlaceOf(RespReply reply, ParsedRequest request) {
    if (TRUE_IN_ANY_HISTORY.contains(reply)) {
      return reply;
    }
    return switch (request) {
      case Call.Data data -> data.mayWrite() ? ErrorReplies.IN_DOUBT : ErrorReplies.REFUSED;
      case Call.Concurrent(Command.Status _) -> ErrorReplies.TRY_AGAIN;
      case Call.Flush _, Call.TrimStream _ -> ErrorReplies.IN_DOUBT;
      case Call.Keyspace _, Call.AllKeys _, Call.ReadStream _ -> ErrorReplies.REFUSED;
      case Call.Concurrent _, Call.SetAllIfAbsent _, Call.Rename _ -> ErrorReplies.IN_DOUBT;
      case Call.Control.EXEC -> ErrorReplies.IN_DOUBT;
      case ParsedRequest.Report(AclRequest.Change _) -> ErrorReplies.IN_DOUBT;
      default -> reply;
    };
  }
}
