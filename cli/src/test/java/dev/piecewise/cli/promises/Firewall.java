package dev.piecewise.cli.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Drops packets between the peers of one local cluster, with nftables. Local clusters share their
 * addresses, so each rule also names a port, and all are in a table of this cluster's own.
 */
final class Firewall implements AutoCloseable {
  private static final Pattern PACKETS = Pattern.compile("counter packets (\\d+)");

  private final List<InetSocketAddress> peers;
  private final String table;
  private final Thread lastResort = new Thread(this::removeTable);
  private volatile boolean used;

  Firewall(List<InetSocketAddress> peers) {
    this.peers = List.copyOf(peers);
    table = "ip piecewise_" + ProcessHandle.current().pid() + "_" + peers.getFirst().getPort();
    Runtime.getRuntime().addShutdownHook(lastResort);
  }

  /** It takes nftables and root. */
  static boolean isAvailable() throws InterruptedException {
    try {
      var probe = new ProcessBuilder("nft", "--check", "add table ip piecewise_probe");
      return probe.redirectErrorStream(true).start().waitFor() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** Loses what one node sends to another, whichever of them dialled. */
  void cut(int from, int to) {
    used = true;
    InetSocketAddress sender = peers.get(from);
    InetSocketAddress receiver = peers.get(to);
    String rule =
        "add rule %s cuts ip saddr %s ip daddr %s"
            .formatted(
                table,
                sender.getAddress().getHostAddress(),
                receiver.getAddress().getHostAddress());
    nft(
        "add table " + table,
        "add chain " + table + " cuts { type filter hook input priority 0; }",
        rule + " tcp dport " + receiver.getPort() + " counter drop",
        rule + " tcp sport " + sender.getPort() + " counter drop");
  }

  /** Ends all cuts, and returns how many packets they dropped. */
  long heal() {
    long dropped =
        PACKETS
            .matcher(nft("list table " + table))
            .results()
            .mapToLong(match -> Long.parseLong(match.group(1)))
            .sum();
    nft("delete table " + table);
    return dropped;
  }

  @Override
  public void close() {
    removeTable();
    Runtime.getRuntime().removeShutdownHook(lastResort);
  }

  private void removeTable() {
    if (used) {
      nft("add table " + table, "delete table " + table);
    }
  }

  private static String nft(String... commands) {
    try {
      Process nft =
          new ProcessBuilder("nft", String.join("; ", commands)).redirectErrorStream(true).start();
      String output = new String(nft.getInputStream().readAllBytes(), UTF_8);
      assertThat(nft.onExit().join().exitValue()).as(output).isZero();
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
