package dev.piecewise.store.admin.http;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The status page: three fixed files, and the document that its script draws. */
final class StatusPage {
  /**
   * A survey asks every node, so all viewers share one, and the node rests for longer than it took.
   */
  private static final int REST_FACTOR = 2;

  private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);

  record Document(String name, long surveyedAtMillis, Status status) {}

  private final String clusterName;
  private final Supplier<Status> survey;
  private Response latest;
  private long dueNanos = System.nanoTime();

  StatusPage(String clusterName, Supplier<Status> survey) {
    this.clusterName = clusterName;
    this.survey = survey;
  }

  Map<String, Supplier<Response>> routes() {
    return Map.of(
        "/", () -> file("status.html", "text/html"),
        "/status.css", () -> file("status.css", "text/css"),
        "/status.js", () -> file("status.js", "text/javascript"),
        "/status.json", this::document);
  }

  private synchronized Response document() {
    long beganNanos = System.nanoTime();
    if (beganNanos - dueNanos >= 0) {
      var document = new Document(clusterName, System.currentTimeMillis(), survey.get());
      latest = new Response(200, "application/json", Json.write(document));
      long nowNanos = System.nanoTime();
      dueNanos = nowNanos + Math.max(LEAST_REST_NANOS, REST_FACTOR * (nowNanos - beganNanos));
    }
    return latest;
  }

  private static Response file(String name, String type) {
    try (InputStream file = StatusPage.class.getResourceAsStream(name)) {
      return new Response(
          200, type + "; charset=utf-8", new String(file.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
