package dev.piecewise.store.server.command;

import dev.piecewise.store.server.resp.Reply;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The answers to COMMAND. They are built once, so that a short request cannot fill the heap. */
final class Catalogue {
  private final Map<String, Reply> descriptions = new LinkedHashMap<>();
  private final Reply names;
  private final Reply everything;

  Catalogue(Collection<Signature> signatures) {
    signatures.forEach(signature -> descriptions.put(signature.name(), signature.describe()));
    names = new Reply.Array(descriptions.keySet().stream().map(Reply::bulk).toList());
    everything = new Reply.Array(List.copyOf(descriptions.values()));
  }

  Reply answer(Arguments in) {
    return switch (in.hasMore() ? in.name() : "info") {
      case "count" -> new Reply.Count(descriptions.size());
      case "list" -> names;
      case "info" -> in.hasMore() ? new Reply.Array(in.each(this::describe)) : everything;
      case "docs" -> new Reply.Pairs(List.of());
      default -> throw SessionCommands.unknownSubcommand(in, "COMMAND");
    };
  }

  private Reply describe(Arguments in) {
    return descriptions.getOrDefault(in.name(), Reply.Null.BULK);
  }
}
