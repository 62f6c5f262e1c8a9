package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** Parses SLOWLOG, CONFIG and FUNCTION. */
final class NodeCommands {
  private static final int DEFAULT_SLOW_REQUESTS = 10;
  private static final int LONGEST_SLOW_LOG = 1_024;

  private NodeCommands() {}

  static ParsedRequest slowLog(Arguments in) {
    String subcommand = in.name();
    ParsedRequest request =
        switch (subcommand) {
          case "get" -> new ParsedRequest.Report(new NodeRequest.SlowRequests(count(in)));
          case "len" -> new Call.Local(new NodeRequest.SlowLogLength());
          case "reset" -> new Call.Local(new NodeRequest.ResetSlowLog());
          default -> throw SessionCommands.unknownSubcommand(in, "SLOWLOG");
        };
    if (in.hasMore()) {
      throw InvalidCommand.refusing(ErrorReplies.wrongArity("slowlog|" + subcommand));
    }
    return request;
  }

  private static long count(Arguments in) {
    long count = in.hasMore() ? in.integer() : DEFAULT_SLOW_REQUESTS;
    if (count < -1) {
      throw InvalidCommand.failing("count should be greater than or equal to -1");
    }
    return count == -1 ? Long.MAX_VALUE : count;
  }

  /** Test harnesses begin with FUNCTION FLUSH. There are no functions, so it has nothing to do. */
  static Call function(Arguments in) {
    if (!in.name().equals("flush")) {
      throw InvalidCommand.failing("Piecewise has no functions");
    }
    return new Call.Local(RespReply.OK);
  }

  static Call config(Arguments in) {
    return new Call.Local(
        switch (in.name()) {
          case "get" -> get(in);
          case "set" -> set(in);
          default -> throw SessionCommands.unknownSubcommand(in, "CONFIG");
        });
  }

  private static NodeRequest get(Arguments in) {
    List<Glob> patterns = in.each(each -> new Glob(Bytes.of(each.name())));
    return new NodeRequest.GetSettings(
        Arrays.stream(NodeRequest.Setting.values())
            .filter(it -> patterns.stream().anyMatch(glob -> glob.matches(Bytes.of(it.toString()))))
            .toList());
  }

  private static NodeRequest set(Arguments in) {
    OptionalLong threshold = OptionalLong.empty();
    OptionalInt capacity = OptionalInt.empty();
    while (in.hasMore()) {
      if (in.accept(NodeRequest.Setting.SLOWLOG_LOG_SLOWER_THAN.toString())) {
        threshold = OptionalLong.of(in.integer());
      } else if (in.accept(NodeRequest.Setting.SLOWLOG_MAX_LEN.toString())) {
        long length = in.integer();
        if (length < 0 || length > LONGEST_SLOW_LOG) {
          throw InvalidCommand.failing("slowlog-max-len must be between 0 and " + LONGEST_SLOW_LOG);
        }
        capacity = OptionalInt.of((int) length);
      } else {
        throw InvalidCommand.failing(
            "Unknown option or number of arguments for CONFIG SET - '" + in.name() + "'");
      }
    }
    return new NodeRequest.SetSlowLog(threshold, capacity);
  }
}
