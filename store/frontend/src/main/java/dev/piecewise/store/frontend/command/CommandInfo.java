package dev.piecewise.store.frontend.command;

import dev.piecewise.store.frontend.resp.RespReply;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The answers to COMMAND. They are built once, so that a short request cannot fill the heap. */
final class CommandInfo {
  private final Map<String, RespReply> descriptions = new LinkedHashMap<>();
  private final RespReply names;
  private final RespReply everything;

  CommandInfo(Collection<CommandDefinition> signatures) {
    signatures.forEach(
        commandDefinition ->
            descriptions.put(commandDefinition.name(), commandDefinition.describe()));
    names = new RespReply.Array(descriptions.keySet().stream().map(RespReply::bulk).toList());
    everything = new RespReply.Array(List.copyOf(descriptions.values()));
  }

  RespReply answer(Arguments in) {
    return switch (in.hasMore() ? in.name() : "info") {
      case "count" -> new RespReply.Count(descriptions.size());
      case "list" -> names;
      case "info" -> in.hasMore() ? new RespReply.Array(in.each(this::describe)) : everything;
      case "docs" -> new RespReply.Pairs(List.of());
      default -> throw SessionCommands.unknownSubcommand(in, "COMMAND");
    };
  }

  private RespReply describe(Arguments in) {
    return descriptions.getOrDefault(in.name(), RespReply.Null.BULK);
  }
}
