package dev.piecewise.store.server.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.server.resp.Reply;
import java.util.List;

/** The store's answers as replies, for the calls that are passed on to it unchanged. */
public final class Answers {
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");

  private Answers() {}

  /** For TXN and TXN.STATUS. */
  public static Reply ofTransaction(Answer answer) {
    return switch (answer) {
      case Answer.Committed _ -> COMMITTED;
      case Answer.Declined declined -> new Reply.Status("DECLINED " + declined.index());
      case Answer.Unknown _ -> new Reply.Status("UNKNOWN");
      case Answer.IdReused _ -> new Reply.Problem("IDREUSED the id belongs to another transaction");
      case Answer.Expired _ -> new Reply.Problem("EXPIRED the time given by UNTIL has passed");
      case Answer.TooFar(long millis) ->
          Reply.error("UNTIL is further off than the retention time of " + millis + " ms");
      default -> unsettled(answer);
    };
  }

  /** For SCAN, DBSIZE and FLUSHALL. */
  public static Reply ofKeyspace(Answer answer, Glob match) {
    return switch (answer) {
      case Answer.Committed _ -> Reply.OK;
      case Answer.Size(long keys) -> new Reply.Count(keys);
      case Answer.Keys(long cursor, List<Bytes> keys) ->
          Reply.array(
              Reply.bulk(Long.toUnsignedString(cursor)),
              new Reply.Array(
                  keys.stream().filter(match::matches).<Reply>map(Reply.Bulk::new).toList()));
      default -> unsettled(answer);
    };
  }

  /** For the two answers that any request may get. */
  public static Reply unsettled(Answer answer) {
    return switch (answer) {
      case Answer.TryAgain _ -> Problems.TRY_AGAIN;
      case Answer.InDoubt _ -> Problems.IN_DOUBT;
      default -> throw new UnexpectedInput("an answer fits its request");
    };
  }
}
