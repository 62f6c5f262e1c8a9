package dev.piecewise.store.frontend.command;

import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.frontend.resp.RespReply;
import dev.piecewise.store.frontend.resp.RespReply.Problem;

/** The errors that more than one place gives, in Redis's words where it has any. */
public final class ErrorReplies {
  /** Not TRYAGAIN, on which stock clients resend a command after those that were behind it. */
  public static final Problem REFUSED =
      new Problem("REFUSED the request had no effect; send it again");

  /**
   * The same for TXN and TXN.STATUS, which are safe to resend. If a space followed the word,
   * go-redis would resend the plain writes of the same pipeline too.
   */
  public static final Problem TRY_AGAIN = new Problem("TRYAGAIN");

  public static final Problem IN_DOUBT =
      new Problem("INDOUBT the outcome is not known; the request may still take effect");
  public static final Problem NO_SUCH_KEY = RespReply.error("no such key");
  public static final Problem SYNTAX = RespReply.error("syntax error");
  public static final Problem NOT_AN_INTEGER =
      RespReply.error("value is not an integer or out of range");

  public static final Problem NESTED_MULTI = RespReply.error("MULTI calls can not be nested");
  public static final Problem WATCH_IN_MULTI = RespReply.error("WATCH inside MULTI is not allowed");
  public static final Problem NOT_IN_MULTI =
      RespReply.error("Command not allowed inside a transaction");
  public static final Problem EXEC_ALONE = RespReply.error("EXEC without MULTI");
  public static final Problem DISCARD_ALONE = RespReply.error("DISCARD without MULTI");
  public static final Problem EARLIER_ERRORS =
      new Problem("EXECABORT Transaction discarded because of previous errors.");

  private ErrorReplies() {}

  /** What a data command says when one of its operations is false. */
  public static Problem of(OpFailure why) {
    return switch (why) {
      case NOT_AN_INTEGER -> NOT_AN_INTEGER;
      case OVERFLOW -> RespReply.error("increment or decrement would overflow");
      case NOT_A_FLOAT -> RespReply.error("value is not a valid float");
      case FLOAT_OVERFLOW -> RespReply.error("increment would produce NaN or Infinity");
      case TOO_LONG -> RespReply.error("too large: a value may have 1 MiB, and a reply 8 MiB");
      case WRONG_TYPE ->
          new Problem("WRONGTYPE Operation against a key holding the wrong kind of value");
      case IS_A_HOLD ->
          new Problem("WRONGTYPE the key is a hold, whose number only a TXN may change or move");
      case CONDITION -> throw new IllegalArgumentException("a data command has no conditions");
    };
  }

  /** What EXEC says when one of its commands fails. */
  public static Problem aborted(Problem cause) {
    return new Problem("EXECABORT Transaction discarded because of: " + cause.text());
  }

  static Problem wrongArity(String command) {
    return RespReply.error("wrong number of arguments for '" + command + "' command");
  }
}
