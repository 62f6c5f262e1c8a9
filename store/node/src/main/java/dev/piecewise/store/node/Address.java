package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;

/** A host and a port, written {@code HOST:PORT}. */
public record Address(String host, int port) {
  /** The limit of DNS. Every topology carries every address. */
  private static final int MAX_HOST_BYTES = 255;

  public Address {
    ClusterConfig.require(host != null, "an address is written HOST:PORT");
    ClusterConfig.require(
        host.getBytes(UTF_8).length <= MAX_HOST_BYTES, "a host's name has at most 255 bytes");
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(host + ":" + port + " is not a valid HOST:PORT");
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String given) {
    String text = given.strip();
    if (!text.matches(".+:\\d{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    int colon = text.lastIndexOf(':');
    return new Address(
        text.substring(0, colon).strip(), Integer.parseInt(text.substring(colon + 1)));
  }

  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  public boolean isLoopback() {
    InetSocketAddress resolved = resolve();
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
