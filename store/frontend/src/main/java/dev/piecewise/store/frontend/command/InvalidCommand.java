package dev.piecewise.store.frontend.command;

import dev.piecewise.store.frontend.resp.RespReply;

/** Ends the parsing of a command that cannot run, and says what takes its place. */
final class InvalidCommand extends RuntimeException {
  private final Call call;

  private InvalidCommand(Call call) {
    super(null, null, false, false);
    this.call = call;
  }

  static InvalidCommand failing(RespReply.Problem problem) {
    return new InvalidCommand(new Call.Failing(problem));
  }

  static InvalidCommand failing(String error) {
    return failing(RespReply.error(error));
  }

  static InvalidCommand refusing(RespReply.Problem problem) {
    return new InvalidCommand(new Call.Refused(problem));
  }

  Call call() {
    return call;
  }
}
