package dev.piecewise.cli;

import dev.piecewise.store.node.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** What came of a request to a node's HTTP address. */
public record Http(int code, String body) {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  public static Http get(Address node, String path) {
    return send("GET", node, path);
  }

  public static Http send(String method, Address node, String path) {
    var request =
        HttpRequest.newBuilder(URI.create("http://" + node + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(TestCluster.PATIENCE);
    var response = CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    return new Http(response.statusCode(), response.body());
  }

  /** The value of one series of a scrape, or NaN if there is none. */
  public double metric(String series) {
    return body.lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .findAny()
        .orElse(Double.NaN);
  }
}
