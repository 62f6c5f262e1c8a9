package dev.piecewise.store.admin.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.store.admin.ClusterSnapshot;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.Readiness;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.StoreNode;
import dev.piecewise.store.node.monitor.NodeSample;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * A node's HTTP server. It has threads of its own and lasts as long as the process, so it also
 * answers while the node is starting, stuck, or waiting for its disk.
 */
public final class HttpEndpoints {
  /** The JDK's server takes its limits only as system properties. */
  private static final Map<String, String> LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections", "128",
          "sun.net.httpserver.maxReqHeaderSize", "32768",
          "sun.net.httpserver.maxReqTime", "10",
          "sun.net.httpserver.maxRspTime", "60",
          "sun.net.httpserver.nodelay", "true");

  /** A node whose event loops have let nobody look at it for so long is stuck. */
  private static final Duration STUCK = Duration.ofMinutes(1);

  private final Supplier<Optional<StoreNode>> node;

  private HttpEndpoints(Supplier<StoreNode> node) {
    this.node = () -> Optional.ofNullable(node.get());
  }

  /** Takes the node's latest life, which is null until the first has begun. */
  public static void serve(Address address, ClusterConfig config, Supplier<StoreNode> node) {
    var endpoints = new HttpEndpoints(node);
    var routes =
        new HashMap<>(
            new StatusPage(
                    config.name(),
                    () -> ClusterSnapshot.of(config).forDiagnosis().status().withoutKeys())
                .routes());
    routes.put("/health", endpoints::health);
    routes.put("/ready", endpoints::ready);
    routes.put("/metrics", () -> Metrics.of(endpoints.node.get()));
    serve(address, routes);
  }

  static void serve(Address address, Map<String, Supplier<Response>> routes) {
    try {
      listen(address.resolve(), routes);
    } catch (IOException failure) {
      throw new StartRefused(
          "Cannot listen for HTTP on %s: %s.".formatted(address, failure.getMessage()), failure);
    }
  }

  static HttpServer listen(InetSocketAddress address, Map<String, Supplier<Response>> routes)
      throws IOException {
    LIMITS.forEach(System.getProperties()::putIfAbsent);
    HttpServer server = HttpServer.create(address, 0);
    server.createContext("/", exchange -> answer(exchange, routes));
    server.setExecutor(
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("http").factory()));
    server.start();
    return server;
  }

  private static void answer(HttpExchange exchange, Map<String, Supplier<Response>> routes)
      throws IOException {
    try (exchange) {
      boolean head = exchange.getRequestMethod().equals("HEAD");
      Supplier<Response> route = routes.get(exchange.getRequestURI().getPath());
      Response response;
      if (route == null) {
        response =
            Response.text(404, "there are " + String.join(", ", new TreeSet<>(routes.keySet())));
      } else if (head || exchange.getRequestMethod().equals("GET")) {
        response = route.get();
      } else {
        exchange.getResponseHeaders().set("Allow", "GET, HEAD");
        response = Response.text(405, "nothing can be changed here");
      }
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; img-src data:");
      byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(response.code(), head ? -1 : body.length);
      if (!head) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  /** Only what is wrong with this node itself. A restart would not bring its peers back. */
  private Response health() {
    Optional<Monitor> monitor = node.get().map(StoreNode::monitor);
    Optional<NodeSample> sample = monitor.flatMap(NodeSample::latestOf);
    if (monitor.isPresent() && monitor.get().readiness() == Readiness.STOPPED) {
      return Response.text(503, Readiness.STOPPED.text());
    } else if (sample.isPresent() && sample.get().report().diskHung()) {
      return Response.text(503, "this node's disk hangs");
    } else if (sample.isPresent()
        && System.nanoTime() - sample.get().takenNanos() > STUCK.toNanos()) {
      return Response.text(503, "this node's event loops are stuck");
    }
    return Response.text(200, "ok");
  }

  private Response ready() {
    Readiness readiness = node.get().map(it -> it.monitor().readiness()).orElse(Readiness.STARTING);
    return Response.text(readiness == Readiness.READY ? 200 : 503, readiness.text());
  }
}
