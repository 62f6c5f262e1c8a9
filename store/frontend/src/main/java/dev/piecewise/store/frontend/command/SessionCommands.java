package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.frontend.command.SessionRequest.Label;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;

/** The commands that need no store. Every error is found here, so none can fail inside EXEC. */
final class SessionCommands {
  private static final Call OK = new Call.Local(RespReply.OK);
  private static final Call PONG = new Call.Local(new RespReply.Status("PONG"));
  private static final int MAX_INFO_SECTIONS = 32;

  private SessionCommands() {}

  static Call ping(Arguments in, Optional<String> outage) {
    if (in.left() > 1) {
      throw InvalidCommand.failing(ErrorReplies.wrongArity("ping"));
    }
    if (outage.isPresent()) {
      return new Call.Failing(new RespReply.Problem("REFUSED " + outage.get()));
    }
    return in.hasMore() ? echo(in) : PONG;
  }

  static Call echo(Arguments in) {
    return new Call.Local(new RespReply.Bulk(in.word()));
  }

  static Call select(Arguments in) {
    if (in.integer() != 0) {
      throw InvalidCommand.failing("DB index is out of range");
    }
    return OK;
  }

  static Call auth(Arguments in) {
    Optional<Bytes> user = in.left() > 1 ? Optional.of(in.word()) : Optional.empty();
    Bytes password = in.word();
    in.requireEnd();
    return new Call.Local(new SessionRequest.LogIn(user, password));
  }

  static Call hello(Arguments in) {
    Optional<Integer> protocol = in.hasMore() ? Optional.of(protocol(in.word())) : Optional.empty();
    Optional<String> name = Optional.empty();
    Optional<SessionRequest.LogIn> user = Optional.empty();
    while (in.hasMore()) {
      String option = in.name();
      if (option.equals("auth") && in.left() >= 2) {
        user = Optional.of(new SessionRequest.LogIn(Optional.of(in.word()), in.word()));
      } else if (option.equals("setname") && in.hasMore()) {
        name = Optional.of(label(in));
      } else {
        throw InvalidCommand.failing("Syntax error in HELLO option '" + in.latest() + "'");
      }
    }
    return new Call.Local(new SessionRequest.Hello(protocol, name, user));
  }

  static ParsedRequest client(Arguments in) {
    if (in.accept("list")) {
      return listClients(in);
    }
    String subcommand = in.name();
    if (subcommand.equals("reply") && (in.accept("off") || in.accept("skip"))) {
      // The client would take each further reply for that of a later request.
      return new ParsedRequest.Goodbye(RespReply.error("CLIENT REPLY is not supported"));
    }
    int expected =
        switch (subcommand) {
          case "id", "getname", "info" -> 0;
          case "setname" -> 1;
          case "setinfo" -> 2;
          default -> throw unknownSubcommand(in, "CLIENT");
        };
    if (in.left() != expected) {
      throw InvalidCommand.refusing(ErrorReplies.wrongArity("client|" + subcommand));
    }
    return new Call.Local(
        switch (subcommand) {
          case "id" -> SessionRequest.Ask.ID;
          case "getname" -> SessionRequest.Ask.NAME;
          case "info" -> SessionRequest.Ask.DESCRIPTION;
          case "setname" -> new SessionRequest.Set(Label.NAME, label(in));
          default -> new SessionRequest.Set(libraryLabel(in), label(in));
        });
  }

  private static ParsedRequest listClients(Arguments in) {
    List<Long> ids = List.of();
    if (in.left() >= 2 && in.accept("id")) {
      ids = in.each(Arguments::integer);
    } else if (in.left() == 2 && in.accept("type") && !in.accept("normal")) {
      if (!List.of("master", "replica", "slave", "pubsub").contains(in.name())) {
        throw InvalidCommand.failing("Unknown client type '" + in.latest() + "'");
      }
      return new Call.Local(new RespReply.Text(""));
    }
    in.requireEnd();
    return new ParsedRequest.Report(new SessionRequest.ListClients(ids));
  }

  static ParsedRequest info(Arguments in) {
    if (in.left() > MAX_INFO_SECTIONS) {
      throw InvalidCommand.failing(ErrorReplies.SYNTAX);
    }
    return new ParsedRequest.Report(new SessionRequest.Info(in.each(Arguments::name)));
  }

  static InvalidCommand unknownSubcommand(Arguments in, String command) {
    return InvalidCommand.refusing(
        RespReply.error("unknown subcommand '" + in.latest() + "'. Try " + command + " HELP."));
  }

  private static int protocol(Bytes word) {
    long version =
        Decimal.parse(word)
            .orElseThrow(
                () -> InvalidCommand.failing("Protocol version is not an integer or out of range"));
    if (version != 2 && version != 3) {
      throw InvalidCommand.failing(new RespReply.Problem("NOPROTO unsupported protocol version"));
    }
    return (int) version;
  }

  private static Label libraryLabel(Arguments in) {
    return switch (in.name()) {
      case "lib-name" -> Label.LIBRARY_NAME;
      case "lib-ver" -> Label.LIBRARY_VERSION;
      default -> throw InvalidCommand.failing("Unrecognized option '" + in.latest() + "'");
    };
  }

  private static String label(Arguments in) {
    String text = in.shortWord("name").utf8();
    if (!text.chars().allMatch(each -> each > ' ' && each <= '~')) {
      throw InvalidCommand.failing(
          "Client names cannot contain spaces, newlines or special characters.");
    }
    return text;
  }
}
