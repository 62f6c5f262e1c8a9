package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.command.ParsedRequest;
import dev.piecewise.store.server.command.SessionRequest;
import dev.piecewise.store.server.command.SessionRequest.Label;
import dev.piecewise.store.server.command.SessionRequest.User;
import dev.piecewise.store.server.resp.ReplyWriter;
import dev.piecewise.store.server.resp.RespReply;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a client has said about itself, and what it is told about the node. */
final class ClientSession implements ReplyWriter.Dialogue {
  /** Clients choose their commands by this number, so it is that of the Redis we answer like. */
  private static final String REDIS_VERSION = "7.0.0";

  private static final List<String> EVERY_SECTION = List.of("all", "default", "everything");

  /** Stock clients read these fields of CLIENT INFO as numbers, and fail if one is missing. */
  private static final String UNKEPT_FIELDS =
      "age=0 idle=0 sub=0 psub=0 multi=-1 qbuf=0 qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0"
          + " tot-mem=0";

  private final long id;
  private final String address;
  private final ClientRegistry clientRegistry;
  private final Map<Label, String> labels = new EnumMap<>(Label.class);
  private int protocol = 2;
  private int unanswered;
  private long commands;
  private User user = User.DEFAULT;

  ClientSession(long id, String address, ClientRegistry clientRegistry) {
    this.id = id;
    this.address = address;
    this.clientRegistry = clientRegistry;
  }

  /** Notes a request that will be {@link #answered}, and the elapsed time at which it came. */
  void received(List<Bytes> words, ParsedRequest request, long arrivedMillis) {
    unanswered++;
  }

  /** Notes a request that was refused for overload, instead of being received. */
  void shed(List<Bytes> words, ParsedRequest request) {
    commands++;
  }

  /** Notes the reply to the oldest request. One that could not be read was never received. */
  void answered(ParsedRequest request, RespReply reply) {
    unanswered = Math.max(0, unanswered - 1);
    commands++;
  }

  boolean isOperator() {
    return user == User.OPERATOR;
  }

  @Override
  public boolean speaksResp3() {
    return protocol == 3;
  }

  @Override
  public RespReply resolve(RespReply.Deferred deferred) {
    return switch ((SessionRequest) deferred) {
      case SessionRequest.Hello(
              Optional<Integer> version,
              Optional<String> name,
              Optional<User> who) -> {
        user = who.orElse(user);
        protocol = version.orElse(protocol);
        name.ifPresent(text -> labels.put(Label.NAME, text));
        yield greeting();
      }
      case SessionRequest.LogIn(User who) -> {
        user = who;
        yield RespReply.OK;
      }
      case SessionRequest.Set(Label label, String text) -> {
        labels.put(label, text);
        yield RespReply.OK;
      }
      case SessionRequest.Info(List<String> sections) -> info(sections);
      case SessionRequest.Ask.ID -> new RespReply.Count(id);
      case SessionRequest.Ask.NAME ->
          label(Label.NAME).isEmpty() ? RespReply.Null.BULK : RespReply.bulk(label(Label.NAME));
      case SessionRequest.Ask.DESCRIPTION -> description();
    };
  }

  private String label(Label label) {
    return labels.getOrDefault(label, "");
  }

  private RespReply greeting() {
    return new RespReply.Pairs(
        List.of(
            RespReply.bulk("server"), RespReply.bulk("piecewise"),
            RespReply.bulk("version"), RespReply.bulk(REDIS_VERSION),
            RespReply.bulk("proto"), new RespReply.Count(protocol),
            RespReply.bulk("id"), new RespReply.Count(id),
            RespReply.bulk("mode"), RespReply.bulk("standalone"),
            RespReply.bulk("role"), RespReply.bulk("master"),
            RespReply.bulk("modules"), RespReply.array()));
  }

  private RespReply description() {
    return new RespReply.Text(
        "id=%d addr=%s name=%s db=0 %s unanswered=%d tot-cmds=%d user=%s resp=%d lib-name=%s lib-ver=%s\n"
            .formatted(
                id,
                address,
                label(Label.NAME),
                UNKEPT_FIELDS,
                unanswered,
                commands,
                isOperator() ? "operator" : "default",
                protocol,
                label(Label.LIBRARY_NAME),
                label(Label.LIBRARY_VERSION)));
  }

  private RespReply info(List<String> wanted) {
    ClientRegistry.Census census = clientRegistry.census();
    var sections = new LinkedHashMap<String, List<String>>();
    sections.put(
        "Server",
        List.of(
            "server_name:piecewise",
            "redis_version:" + REDIS_VERSION,
            "redis_mode:standalone",
            "process_id:" + ProcessHandle.current().pid()));
    sections.put("Clients", List.of("connected_clients:" + census.connected()));
    sections.put("Memory", List.of("mem_clients_normal:" + census.heldBytes()));
    sections.put("Persistence", List.of("loading:0"));
    sections.put(
        "Stats",
        List.of(
            "total_connections_received:" + census.admitted(),
            "evicted_clients:" + census.evicted()));
    sections.put("Replication", List.of("role:master"));
    sections.put("Cluster", List.of("cluster_enabled:0"));
    if (!wanted.isEmpty() && wanted.stream().noneMatch(EVERY_SECTION::contains)) {
      sections.keySet().removeIf(title -> wanted.stream().noneMatch(title::equalsIgnoreCase));
    }
    List<String> paragraphs =
        sections.entrySet().stream()
            .map(
                each ->
                    "# " + each.getKey() + "\r\n" + String.join("\r\n", each.getValue()) + "\r\n")
            .toList();
    return new RespReply.Text(String.join("\r\n", paragraphs));
  }
}
