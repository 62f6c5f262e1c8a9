package dev.piecewise.store.admin;

import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterConfig.Member;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A file with a line {@code HOST[:PORT] [ZONE] [no-shards]} for each node, in the order of ids. */
final class HostList {
  private static final int CLIENT_PORT = 7400;
  private static final String NO_SHARDS = "no-shards";

  private HostList() {}

  static List<Member> read(Path file) {
    var members = new ArrayList<Member>();
    var zones = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    List<String> lines = Folders.textOf(file).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      try {
        if (!line.isEmpty()) {
          members.add(member(line));
          requireOneSpelling(members.getLast().zone(), zones);
        }
      } catch (IllegalArgumentException rejection) {
        throw new Exit(
            Exit.BAD_INPUT,
            "line %d of %s: %s.".formatted(index + 1, file, rejection.getMessage()));
      }
    }
    if (members.isEmpty()) {
      throw new Exit(Exit.BAD_INPUT, file + " lists no host, and a cluster needs a node.");
    }
    return members;
  }

  /** Two spellings would be two zones, and a shard could have two replicas in one rack. */
  private static void requireOneSpelling(String zone, Map<String, String> seen) {
    String first = zone == null ? null : seen.putIfAbsent(zone, zone);
    if (first != null && !first.equals(zone)) {
      throw new IllegalArgumentException(
          "the zones %s and %s differ only in case: spell them alike".formatted(first, zone));
    }
  }

  private static Member member(String line) {
    var words = new ArrayList<>(List.of(line.split("\\s+")));
    String host = words.removeFirst();
    boolean coordinatorOnly = words.remove(NO_SHARDS);
    // Such a word would pass for a zone.
    boolean misspelt = words.stream().anyMatch(it -> it.matches("(?i)no.?shards?"));
    if (words.size() > 1 || misspelt || !host.matches("([\\w.-]+|\\[[\\w:.%]+])(:\\d+)?")) {
      throw new IllegalArgumentException("write HOST[:PORT] [ZONE] [" + NO_SHARDS + "]");
    }
    if (!words.isEmpty() && words.getFirst().matches(":?\\d{4,5}") && !host.matches(".*:\\d+")) {
      throw new IllegalArgumentException(
          "%2$s looks like a port, where the zone belongs: write %1$s:%2$s. If it is a zone, write %1$s:%3$d %2$s"
              .formatted(host, words.getFirst().replace(":", ""), CLIENT_PORT));
    }
    Address client = host.matches(".*:\\d+") ? Address.parse(host) : new Address(host, CLIENT_PORT);
    var peer = new Address(client.host(), client.port() + Ports.PEER_PORT_DISTANCE);
    return new Member(client, peer, coordinatorOnly)
        .inZone(words.isEmpty() ? null : words.getFirst());
  }

  /** The one node of a cluster whose peer address is this machine's. */
  static int idOfThisMachine(ClusterConfig config) {
    List<Integer> local =
        config.ids().stream().filter(id -> isLocal(config.node(id).peer())).toList();
    if (local.size() != 1) {
      throw new Exit(
          Exit.BAD_INPUT,
          (local.isEmpty() ? "no node has" : "nodes " + local + " all have")
              + " an address of this machine: give --id.");
    }
    return local.getFirst();
  }

  private static boolean isLocal(Address address) {
    InetAddress host = address.resolve().getAddress();
    try {
      return host != null
          && (host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null);
    } catch (SocketException _) {
      return false;
    }
  }
}
