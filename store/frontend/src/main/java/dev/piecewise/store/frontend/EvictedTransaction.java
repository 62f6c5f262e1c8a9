package dev.piecewise.store.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import dev.piecewise.store.frontend.resp.RespRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Answers the rest of the MULTI or WATCH in which a client was evicted, and runs none of it. After
 * a close, a client might send that rest on a new connection, as single or unguarded commands.
 */
final class EvictedTransaction {
  private static final RespReply WATCH_LOST =
      new RespReply.Problem(
          "REFUSED the node had no memory left for this client; send UNWATCH and begin again");

  /** So many replies take under 1 MiB. */
  private static final int FEW_REQUESTS = 10_000;

  private List<RespReply> replies = new ArrayList<>();
  private boolean insideMulti;
  private boolean hasEnded;
  private long requests;

  EvictedTransaction(boolean insideMulti) {
    this.insideMulti = insideMulti;
  }

  void add(RespRequest request) {
    requests++;
    replies.add(
        switch (request) {
          case RespRequest.Words(List<Bytes> words) ->
              words.size() == 1
                  ? replyToBare(nameOf(words.getFirst()))
                  : replyTo(nameOf(words.getFirst()));
          case RespRequest.Oversized(Bytes name, _) -> replyTo(nameOf(name));
          case RespRequest.Malformed malformed -> endWith(malformed.reply());
        });
  }

  boolean isLong() {
    return requests > FEW_REQUESTS;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean hasReplies() {
    return !replies.isEmpty();
  }

  List<RespReply> takeReplies() {
    List<RespReply> taken = replies;
    replies = new ArrayList<>();
    return taken;
  }

  private RespReply replyToBare(String name) {
    return switch (name) {
      case "multi" -> {
        RespReply reply = insideMulti ? ErrorReplies.NESTED_MULTI : RespReply.OK;
        insideMulti = true;
        yield reply;
      }
      case "exec" -> insideMulti ? endWith(ErrorReplies.REFUSED) : ErrorReplies.EXEC_ALONE;
      case "discard" -> insideMulti ? endWith(RespReply.OK) : ErrorReplies.DISCARD_ALONE;
      case "unwatch" -> insideMulti ? RespReply.QUEUED : endWith(RespReply.OK);
      case "quit" -> endWith(RespReply.OK);
      default -> replyTo(name);
    };
  }

  private RespReply replyTo(String name) {
    return switch (name) {
      case "watch" -> insideMulti ? ErrorReplies.WATCH_IN_MULTI : WATCH_LOST;
      case "txn" -> insideMulti ? ErrorReplies.NOT_IN_MULTI : Refusal.OF_A_TRANSACTION.problem();
      case "txn.status" -> insideMulti ? ErrorReplies.NOT_IN_MULTI : ErrorReplies.TRY_AGAIN;
      default -> insideMulti ? RespReply.QUEUED : WATCH_LOST;
    };
  }

  private RespReply endWith(RespReply reply) {
    hasEnded = true;
    return reply;
  }

  private static String nameOf(Bytes word) {
    return word.utf8().toLowerCase(Locale.ROOT);
  }
}
