package dev.piecewise.store.frontend;

import dev.piecewise.store.contracts.placement.FullSlots;
import dev.piecewise.store.frontend.acl.ClientAccess;
import dev.piecewise.store.frontend.acl.ConnectionFences;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.command.NodeRequest;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.command.SessionRequest;
import dev.piecewise.store.frontend.command.SessionRequest.Label;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.RequestTracker;
import dev.piecewise.store.frontend.resp.ReplyWriter;
import dev.piecewise.store.frontend.resp.RespReply;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * What a client has said about itself, and what it is told about the node. Other threads call only
 * {@link #description}.
 */
final class ClientSession implements ReplyWriter.Dialogue {
  /** Stock clients read these fields of CLIENT INFO as numbers, and fail if one is missing. */
  private static final String UNKEPT_FIELDS =
      "sub=0 psub=0 qbuf=0 qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0";

  private final long id;
  private final Channel channel;
  private final String address;
  private final ClientRegistry clientRegistry;
  private final Monitor monitor;
  private final RequestTracker requests;
  private final ClientAccess access;
  private final Map<Label, String> labels = new ConcurrentHashMap<>();
  private final ConnectionFences fences = new ConnectionFences();
  private volatile int protocol = 2;

  ClientSession(long id, Channel channel, ClientRegistry clientRegistry) {
    this.id = id;
    this.channel = channel;
    this.clientRegistry = clientRegistry;
    address = textOf(channel.remoteAddress());
    monitor = clientRegistry.monitor();
    requests = new RequestTracker(monitor, address);
    access = new ClientAccess(clientRegistry.accessControl());
  }

  private static String textOf(SocketAddress address) {
    return address instanceof InetSocketAddress inet
        ? NetUtil.toSocketAddressString(inet)
        : String.valueOf(address);
  }

  RequestTracker requests() {
    return requests;
  }

  FullSlots fullSlots() {
    return monitor.fullSlots();
  }

  ClientAccess access() {
    return access;
  }

  @Override
  public boolean speaksResp3() {
    return protocol == 3;
  }

  /** Completes with the reply, once all that it needs has been found out. */
  CompletableFuture<RespReply> prepare(ParsedRequest.Report report, long arrivedMillis) {
    if (report.request() instanceof AclRequest request) {
      LongSupplier clock = InputAge.clockOf(channel);
      ConnectionFences.Choice fence =
          InputAge.satOutAPause(arrivedMillis, channel)
              ? _ -> Optional.empty()
              : latest -> fences.choose(arrivedMillis, clock.getAsLong(), latest);
      return clientRegistry.accessControl().answer(request, fence);
    }
    boolean counts =
        report.request() instanceof SessionRequest.Info(List<String> sections)
            && InfoReport.countsKeys(sections)
            && monitor.outage().isEmpty();
    return counts
        ? monitor.keys().refresh().thenApply(_ -> report.request())
        : CompletableFuture.completedFuture(report.request());
  }

  @Override
  public RespReply resolve(RespReply.Deferred deferred) {
    return switch ((SessionRequest) deferred) {
      case SessionRequest.Hello(Optional<Integer> version, Optional<String> name, _) -> {
        version.ifPresent(it -> protocol = it);
        name.ifPresent(text -> setLabel(Label.NAME, text));
        yield greeting();
      }
      case SessionRequest.LogIn _, AclRequest _ ->
          throw new IllegalStateException("it is carried out before it is answered");
      case SessionRequest.Ask.USER ->
          throw new IllegalStateException("it is answered as it is read");
      case SessionRequest.Set(Label label, String text) -> {
        setLabel(label, text);
        yield RespReply.OK;
      }
      case SessionRequest.Info(List<String> sections) -> {
        int port = channel.localAddress() instanceof InetSocketAddress own ? own.getPort() : 0;
        yield new RespReply.Text(
            InfoReport.of(sections, clientRegistry, port, access.mayCountKeys()));
      }
      case SessionRequest.ListClients(List<Long> ids) ->
          new RespReply.Text(
              clientRegistry.sessions(ids).stream()
                  .map(ClientSession::description)
                  .collect(Collectors.joining()));
      case NodeRequest request -> NodeReplies.to(request, monitor);
      case SessionRequest.Ask.ID -> new RespReply.Count(id);
      case SessionRequest.Ask.NAME ->
          label(Label.NAME).isEmpty() ? RespReply.Null.BULK : RespReply.bulk(label(Label.NAME));
      case SessionRequest.Ask.DESCRIPTION -> new RespReply.Text(description());
    };
  }

  long id() {
    return id;
  }

  private void setLabel(Label label, String text) {
    labels.put(label, text);
    requests.named(label(Label.NAME));
  }

  private String label(Label label) {
    return labels.getOrDefault(label, "");
  }

  private RespReply greeting() {
    return new RespReply.Pairs(
        List.of(
            RespReply.bulk("server"), RespReply.bulk("piecewise"),
            RespReply.bulk("version"), RespReply.bulk(InfoReport.REDIS_VERSION),
            RespReply.bulk("proto"), new RespReply.Count(protocol),
            RespReply.bulk("id"), new RespReply.Count(id),
            RespReply.bulk("mode"), RespReply.bulk("standalone"),
            RespReply.bulk("role"), RespReply.bulk("master"),
            RespReply.bulk("modules"), RespReply.array()));
  }

  private String description() {
    RequestTracker.Activity activity = requests.activity();
    return new StringJoiner(" ", "", "\n")
        .add("id=" + id)
        .add("addr=" + address)
        .add("laddr=" + textOf(channel.localAddress()))
        .add("name=" + label(Label.NAME))
        .add("age=" + activity.ageSeconds())
        .add("idle=" + activity.idleSeconds())
        .add(activity.queued() < 0 ? "flags=N" : "flags=x")
        .add("db=0")
        .add("multi=" + activity.queued())
        .add(UNKEPT_FIELDS)
        .add("tot-mem=" + clientRegistry.heldBy(channel))
        .add("cmd=" + activity.lastCommand())
        .add("user=" + access.userName())
        .add("resp=" + protocol)
        .add("tot-cmds=" + activity.answered())
        .add("unanswered=" + activity.unanswered())
        .add("lib-name=" + label(Label.LIBRARY_NAME))
        .add("lib-ver=" + label(Label.LIBRARY_VERSION))
        .toString();
  }
}
