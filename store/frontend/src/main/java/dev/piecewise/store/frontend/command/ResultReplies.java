package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.stream.Stream;

/** The store's answers as replies, for the calls that are passed on to it unchanged. */
public final class ResultReplies {
  private static final RespReply COMMITTED = new RespReply.Status("COMMITTED");

  private ResultReplies() {}

  /** For TXN and TXN.STATUS. */
  public static RespReply ofTransaction(CommandResult commandResult) {
    return switch (commandResult) {
      case CommandResult.Committed(var receipt) ->
          receipt.isEmpty() ? COMMITTED : withReceipt(receipt);
      case CommandResult.Declined declined -> new RespReply.Status("DECLINED " + declined.index());
      case CommandResult.TryAgain _ -> ErrorReplies.TRY_AGAIN;
      case CommandResult.Unknown _ -> new RespReply.Status("UNKNOWN");
      case CommandResult.IdReused _ ->
          new RespReply.Problem("IDREUSED the id belongs to another transaction");
      case CommandResult.Uncertain _ ->
          new RespReply.Problem(
              "UNCERTAIN recover may have given up some or all of this transaction; check its"
                  + " keys");
      case CommandResult.Expired _ ->
          new RespReply.Problem("EXPIRED the time given by UNTIL or by the id has passed");
      case CommandResult.TooFar(long millis) ->
          RespReply.error(
              "UNTIL or the id's date is further off than the retention time of " + millis + " ms");
      default -> unsettled(commandResult);
    };
  }

  private static RespReply withReceipt(List<OpResult> receipt) {
    return new RespReply.Array(
        Stream.concat(Stream.of(COMMITTED), receipt.stream().map(ReplyShape::value)).toList());
  }

  /** For SCAN and DBSIZE. */
  public static RespReply ofKeyspace(CommandResult commandResult, Glob match) {
    return switch (commandResult) {
      case CommandResult.Size(long keys) -> new RespReply.Count(keys);
      case CommandResult.Keys page when page.cursor() == KeyRanges.LOST ->
          RespReply.error("invalid cursor: begin the scan again");
      case CommandResult.Keys(long cursor, List<Bytes> keys) ->
          RespReply.array(
              RespReply.bulk(Long.toUnsignedString(cursor)),
              new RespReply.Array(
                  keys.stream()
                      .filter(match::matches)
                      .<RespReply>map(RespReply.Bulk::new)
                      .toList()));
      default -> unsettled(commandResult);
    };
  }

  /** For the two answers that any request may get. */
  public static RespReply unsettled(CommandResult commandResult) {
    return switch (commandResult) {
      case CommandResult.TryAgain _ -> ErrorReplies.REFUSED;
      case CommandResult.InDoubt _ -> ErrorReplies.IN_DOUBT;
      default -> throw new UnexpectedInput("an answer fits its request");
    };
  }
}
