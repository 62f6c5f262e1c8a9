package dev.piecewise.store.server.command;

import dev.piecewise.store.server.resp.Reply;

/** Ends the parsing of a command that cannot run, and says what takes its place. */
final class Misuse extends RuntimeException {
  private final Call call;

  private Misuse(Call call) {
    super(null, null, false, false);
    this.call = call;
  }

  static Misuse failing(Reply.Problem problem) {
    return new Misuse(new Call.Failing(problem));
  }

  static Misuse failing(String error) {
    return failing(Reply.error(error));
  }

  static Misuse refusing(Reply.Problem problem) {
    return new Misuse(new Call.Refused(problem));
  }

  Call call() {
    return call;
  }
}
