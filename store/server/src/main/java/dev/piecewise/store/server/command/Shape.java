package dev.piecewise.store.server.command;

import dev.piecewise.store.contracts.ops.Result;
import dev.piecewise.store.server.resp.Reply;
import java.util.List;

/** How the results of a data command's operations become its reply. */
public enum Shape {
  OK,
  /** OK if a conditional write happened, or else null. */
  OK_IF_WRITTEN,
  FIRST_VALUE,
  ALL_VALUES,
  SUM,
  TYPE_NAME;

  public Reply of(List<Result> results) {
    return switch (this) {
      case OK -> Reply.OK;
      case OK_IF_WRITTEN -> sum(results) > 0 ? Reply.OK : Reply.Null.BULK;
      case FIRST_VALUE -> value(results.getFirst());
      case ALL_VALUES -> new Reply.Array(results.stream().map(Shape::value).toList());
      case SUM -> new Reply.Count(sum(results));
      case TYPE_NAME -> new Reply.Status(sum(results) > 0 ? "string" : "none");
    };
  }

  private static Reply value(Result result) {
    return Reply.bulkOrNull(((Result.Value) result).value());
  }

  private static long sum(List<Result> results) {
    long sum = 0;
    for (Result result : results) {
      sum += ((Result.Count) result).number();
    }
    return sum;
  }
}
