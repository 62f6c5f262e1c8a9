package dev.piecewise.audit.faults;

import static java.util.stream.Collectors.toMap;

import dev.piecewise.audit.operator.Shell;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Drops packets between the peers of one local cluster, with nftables. Local clusters share their
 * addresses, so each rule also names a port, and all are in a table of this cluster's own.
 */
public final class Firewall {
  static final String ALL = "";

  /** Linux pushes the end of every write, and never a bare acknowledgement. */
  static final String MESSAGES = "tcp flags & psh == psh";

  private static final Pattern PACKETS = Pattern.compile("counter packets (\\d+)");

  private final Map<Integer, InetSocketAddress> peers;
  private final String table;
  private volatile boolean used;

  public Firewall(List<InetSocketAddress> peers) {
    this(IntStream.range(0, peers.size()).boxed().collect(toMap(node -> node, peers::get)));
  }

  /** For nodes that come and go: it follows changes to this map from ids to addresses. */
  Firewall(Map<Integer, InetSocketAddress> peers) {
    this.peers = peers;
    int port = peers.values().iterator().next().getPort();
    table = "ip piecewise_" + ProcessHandle.current().pid() + "_" + port;
  }

  public static boolean isAvailable() {
    try {
      Shell.run("nft", "--check", "add table ip piecewise_probe");
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  static String oneIn(int packets) {
    return "numgen random mod " + packets + " == 0";
  }

  static String beyond(int kibibytesPerSecond) {
    return "limit rate over " + kibibytesPerSecond + " kbytes/second";
  }

  /** Loses some of what one node sends to another, whichever of them dialled. */
  void drop(int from, int to, String which) throws IOException {
    add(rules(from, to, which));
  }

  /** Loses all that one node sends to another. */
  public void cutOneWay(int from, int to) throws IOException {
    drop(from, to, ALL);
  }

  /** Loses all that a node sends to its peers and they to it, from one moment on. */
  public void cutOff(int node) throws IOException {
    cutOff(List.of(node));
  }

  /** The same for a set of nodes, which still reach each other. */
  public void cutOff(List<Integer> nodes) throws IOException {
    var rules = new ArrayList<String>();
    for (int node : nodes) {
      for (int other : peers.keySet()) {
        if (!nodes.contains(other)) {
          rules.addAll(rules(node, other, ALL));
          rules.addAll(rules(other, node, ALL));
        }
      }
    }
    add(rules);
  }

  private void add(List<String> rules) throws IOException {
    used = true;
    nft(
        "add table " + table,
        "add chain " + table + " cuts { type filter hook input priority 0; }",
        String.join("; ", rules));
  }

  private List<String> rules(int from, int to, String which) {
    InetSocketAddress sender = peers.get(from);
    InetSocketAddress receiver = peers.get(to);
    String rule =
        "add rule %s cuts ip saddr %s ip daddr %s"
            .formatted(
                table,
                sender.getAddress().getHostAddress(),
                receiver.getAddress().getHostAddress());
    return List.of(
        rule + " tcp dport " + receiver.getPort() + " " + which + " counter drop",
        rule + " tcp sport " + sender.getPort() + " " + which + " counter drop");
  }

  /** Ends all cuts, and returns how many packets they dropped. */
  public synchronized long heal() throws IOException {
    if (!used) {
      return 0;
    }
    used = false;
    String rules = nft("list table " + table);
    nft("delete table " + table);
    return PACKETS.matcher(rules).results().mapToLong(each -> Long.parseLong(each.group(1))).sum();
  }

  private static String nft(String... commands) throws IOException {
    return Shell.run("nft", String.join("; ", commands));
  }
}
