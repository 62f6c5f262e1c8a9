package dev.piecewise.store.frontend.command;

import dev.piecewise.store.contracts.ops.KeyType;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/** How the results of a data command's operations become its reply. */
public enum ReplyShape {
  OK,
  /** OK if a conditional write happened, or else null. */
  OK_IF_WRITTEN,
  FIRST_VALUE,
  ALL_VALUES,
  SUM,
  /** Milliseconds, rounded. A negative number stays as it is. */
  SECONDS,
  TYPE_NAME,
  STREAM_LENGTH,
  /** When a stream was created, and how many entries it has ever been given. No client sees it. */
  STREAM_END;

  public RespReply of(List<OpResult> results) {
    return switch (this) {
      case OK -> RespReply.OK;
      case OK_IF_WRITTEN -> sum(results) > 0 ? RespReply.OK : RespReply.Null.BULK;
      case FIRST_VALUE -> value(results.getFirst());
      case ALL_VALUES -> new RespReply.Array(results.stream().map(ReplyShape::value).toList());
      case SUM -> new RespReply.Count(sum(results));
      case SECONDS -> new RespReply.Count(seconds(sum(results)));
      case TYPE_NAME -> new RespReply.Status(KeyType.in(results.getFirst()).word());
      case STREAM_LENGTH -> new RespReply.Count(entries(results).next() - entries(results).first());
      case STREAM_END ->
          RespReply.array(
              new RespReply.Count(entries(results).created()),
              new RespReply.Count(entries(results).next()));
    };
  }

  static RespReply value(OpResult opResult) {
    return RespReply.bulkOrNull(((OpResult.Value) opResult).value());
  }

  private static OpResult.Entries entries(List<OpResult> results) {
    return (OpResult.Entries) results.getFirst();
  }

  private static long seconds(long millis) {
    return millis < 0 ? millis : millis / 1_000 + millis % 1_000 / 500;
  }

  private static long sum(List<OpResult> results) {
    long sum = 0;
    for (OpResult opResult : results) {
      sum += ((OpResult.Count) opResult).number();
    }
    return sum;
  }
}
