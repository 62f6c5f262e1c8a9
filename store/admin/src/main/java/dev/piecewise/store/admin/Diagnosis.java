package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.ReplicaCondition.COPIED_LOG;
import static dev.piecewise.store.admin.ReplicaCondition.COPYING;
import static dev.piecewise.store.admin.ReplicaCondition.CUT_OFF;
import static dev.piecewise.store.admin.ReplicaCondition.DISK_HUNG;
import static dev.piecewise.store.admin.ReplicaCondition.DOWN;
import static dev.piecewise.store.admin.ReplicaCondition.FENCED;
import static dev.piecewise.store.admin.ReplicaCondition.FORMER_FOLDER;
import static dev.piecewise.store.admin.ReplicaCondition.NO_LEASE;
import static dev.piecewise.store.admin.ReplicaCondition.NO_LOG;
import static dev.piecewise.store.admin.ReplicaCondition.OLD_DISK;
import static dev.piecewise.store.admin.ReplicaCondition.OLD_LOG;
import static dev.piecewise.store.admin.ReplicaCondition.REMOVED;
import static dev.piecewise.store.admin.ReplicaCondition.RESTARTED;
import static dev.piecewise.store.admin.ReplicaCondition.SUPERSEDED;
import static dev.piecewise.store.admin.ReplicaCondition.UNCORROBORATED;
import static dev.piecewise.store.admin.ReplicaCondition.UNREACHED;
import static dev.piecewise.store.admin.ReplicaCondition.WAITING;
import static dev.piecewise.store.admin.ReplicaCondition.WELL;

import dev.piecewise.store.node.TopologyReport;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Why a shard or the directory is unavailable or degraded, and what would cure it.
 *
 * @param causes the members that are not well, by what is wrong with them
 * @param reason the same as a sentence
 * @param cure one or more sentences
 */
public record Diagnosis(Map<ReplicaCondition, List<Integer>> causes, String reason, String cure) {
  static final String LEASE_CURE =
      "Wait for 12 s after a start. If it lasts, bring a majority of the witnesses within reach of"
          + " those nodes, and stop any other process with one of their ids. See that they have the"
          + " witnesses' secret, byte for byte. Each node's log says what it waits for.";

  private static final String WITNESS_CURE =
      "The witnesses' record had stopped before these disks did. Start every node, each on its"
          + " latest disk. If that does not help, and no disk has gone back to a snapshot, run"
          + " `resume`.";

  /** For a group that does not serve. Takes the condition of each member, by node. */
  static Diagnosis ofUnavailable(Map<Integer, ReplicaCondition> members) {
    var causes = causesIn(members);
    String reason =
        causes.isEmpty() ? "Its replicas all run, but have elected no leader." : describe(causes);
    int voters = members.size() - among(causes, REMOVED).size();
    return new Diagnosis(causes, reason, cureForOutage(causes, voters));
  }

  /** The same causes, where no node that answers has a topology. */
  Diagnosis withoutTopology() {
    return new Diagnosis(
        causes,
        "No node that answers has a topology, so none can start a replica.",
        "Start every node. If that does not help within a minute, run `recover --accept-data-loss`,"
            + " which reads the topology from the directory.");
  }

  /** For a group that serves with fewer sound replicas than the number that it should have. */
  static Diagnosis ofDegraded(Map<Integer, ReplicaCondition> members, int wanted) {
    var causes = causesIn(members);
    var reasons = new ArrayList<String>();
    var cures = new ArrayList<String>();
    if (!causes.isEmpty()) {
      reasons.add(describe(causes));
    }
    if (members.size() < wanted) {
      reasons.add("It has %d of %d replicas.".formatted(members.size(), wanted));
    }
    if (causes.containsKey(DOWN)) {
      cures.add(
          "Start %s. A node that stays down is replaced, if there is one to spare."
              .formatted(name(causes.get(DOWN))));
    }
    if (causes.containsKey(UNREACHED)) {
      cures.add(reachAgain(causes));
    }
    if (causes.containsKey(DISK_HUNG)) {
      cures.add(
          "Get the disk working on %s, or stop the node so that it is replaced."
              .formatted(name(causes.get(DISK_HUNG))));
    }
    if (causes.containsKey(NO_LEASE)) {
      cures.add(LEASE_CURE);
    }
    if (causes.containsKey(CUT_OFF)) {
      cures.add("If this lasts, check the network to %s.".formatted(name(causes.get(CUT_OFF))));
    }
    if (causes.containsKey(REMOVED) || members.size() < wanted) {
      cures.add("It is repaired as soon as there is a node to spare: add one if there is none.");
    }
    if (cures.isEmpty()) {
      cures.add("Wait until it has caught up, and restart none of its other nodes before that.");
    }
    return new Diagnosis(causes, String.join(" ", reasons), String.join(" ", cures));
  }

  /** With the silent newcomers of a move, which its restarted members cannot do without. */
  Diagnosis awaiting(List<Integer> silent) {
    if (silent.isEmpty() || causes.containsKey(UNREACHED) || causes.containsKey(WAITING)) {
      return this;
    }
    boolean one = silent.size() == 1;
    return new Diagnosis(
        causes,
        "%s After a restart, its nodes cannot rule out that it has moved to %s, which %s down."
            .formatted(reason, name(silent), one ? "is" : "are"),
        "Start %s, or if %s lost for good, run `recover --lost %s --accept-data-loss`."
            .formatted(name(silent), one ? "it is" : "they are", joined(silent, ",")));
  }

  /** The group may have moved to any silent node since its members' disks were written. */
  Diagnosis afterStarting(List<Integer> silent) {
    return silent.isEmpty()
        ? this
        : new Diagnosis(
            causes,
            reason,
            "Start %s, to which it may have moved. If that does not help: %s"
                .formatted(name(silent), cure));
  }

  /** Whether most of so many members are on disks that time alone will not make count. */
  boolean needsOperator(int members) {
    return 2 * among(causes, OLD_DISK, FORMER_FOLDER, WAITING, SUPERSEDED).size() > members;
  }

  /** While the directory is out, the nodes that answer may all have an old topology, or none. */
  Diagnosis withUnconfirmedTopology() {
    String caution =
        " Before any `recover`, start every node that still has its disk, even one that is not"
            + " listed here: the data may have moved to nodes that these do not know of.";
    return cure.contains("`recover") ? new Diagnosis(causes, reason, cure + caution) : this;
  }

  /** The same, as the diagnosis of the shard that is being split. */
  Diagnosis ofChild(TopologyReport.Child child) {
    String lead =
        "Its slots from %d up may have been handed to shard %d, on %s, which has no quorum. "
            .formatted(child.first(), child.id(), name(child.replicas()));
    return new Diagnosis(causes, lead + reason, cure);
  }

  /** Offers a loss of data only where waiting cannot help, and always after the safe way. */
  private static String cureForOutage(Map<ReplicaCondition, List<Integer>> causes, int voters) {
    if (causes.containsKey(UNREACHED)) {
      return "It may be serving. " + reachAgain(causes);
    } else if (causes.containsKey(SUPERSEDED)) {
      return "Start the nodes that the last recovery has kept, and check the network to them. To go"
          + " back to these folders instead, stop those nodes for good, and run `recover"
          + " --accept-data-loss`.";
    } else if (voters == 0) {
      return "No replica is left. Run `recover --accept-data-loss` to start it again, empty.";
    }
    if (causes.containsKey(NO_LEASE)) {
      return LEASE_CURE;
    }
    var steps = new ArrayList<String>();
    if (causes.containsKey(DOWN)) {
      steps.add("start " + name(causes.get(DOWN)));
    }
    if (causes.containsKey(DISK_HUNG)) {
      steps.add("get the disk working on " + name(causes.get(DISK_HUNG)));
    }
    if (causes.containsKey(FENCED)) {
      steps.add(
          "restart %s once no other process has the same id".formatted(name(causes.get(FENCED))));
    }
    // Every member together is a quorum, unless a commit may have been on the lost logs alone.
    boolean logsLost =
        2 * among(causes, NO_LOG, COPIED_LOG, OLD_DISK, FORMER_FOLDER).size() > voters;
    if (causes.containsKey(WAITING) && !logsLost) {
      return WITNESS_CURE;
    } else if (logsLost && !among(causes, OLD_DISK, FORMER_FOLDER).isEmpty()) {
      return ("Start %s on the latest disk again. If that is gone, or the shard still waits, start"
              + " every other node and run `recover --accept-data-loss`, which names the slots"
              + " that have lost writes.")
          .formatted(name(among(causes, OLD_DISK, FORMER_FOLDER)));
    } else if (logsLost && causes.containsKey(COPIED_LOG)) {
      return ("A copy may be out of date, and its original may still run. Start %s on the original"
              + " folder and address. Or make sure that no original ever runs again, start"
              + " every other node, and run `recover --accept-data-loss`.")
          .formatted(name(causes.get(COPIED_LOG)));
    } else if (logsLost) {
      steps.add("put a good copy of the log back on one of " + name(causes.get(NO_LOG)));
    }
    if (steps.isEmpty() && causes.containsKey(REMOVED)) {
      return "Wait for an election. If none succeeds, the recovery that removed its members has not"
          + " ended: run `recover --accept-data-loss` again.";
    } else if (steps.isEmpty() && causes.containsKey(UNCORROBORATED)) {
      return "Start the nodes of every other shard. If it still does not serve, though they reach"
          + " each other, the disks are from different moments: put back a set that was taken"
          + " while no node ran, or if there is none, run `recover --accept-data-loss`.";
    }
    // Restarted members need every one of their peers, so one that lacks writes may stop them.
    boolean needsAll = causes.containsKey(RESTARTED) && !among(causes, OLD_LOG, COPYING).isEmpty();
    if (steps.isEmpty()
        && (needsAll || 2 * among(causes, NO_LOG, OLD_LOG, COPYING).size() > voters)) {
      return "Wait for an election, and for any copy. If it still does not serve, though its nodes"
          + " reach each other, no replica has every confirmed write: put back the latest"
          + " copy of a log or table that was lost, or if there is none, run `recover"
          + " --accept-data-loss`.";
    } else if (steps.isEmpty()
        && causes.containsKey(RESTARTED)
        && !among(causes, NO_LOG, COPIED_LOG, OLD_DISK).isEmpty()) {
      return "Wait for an election. If none succeeds, check the network between its nodes, and that"
          + " no node runs on a folder that another has since replaced.";
    } else if (steps.isEmpty()) {
      return "Wait for an election. If none succeeds, check the network between its nodes.";
    }
    List<Integer> lost = among(causes, DOWN, DISK_HUNG);
    String safeWay = capitalized(String.join(" and ", steps));
    if (lost.isEmpty()) {
      return safeWay
          + (logsLost ? ", or if there is none, run `recover --accept-data-loss`." : ".");
    } else if (lost.size() == voters) {
      return safeWay + ". No other node has its data.";
    }
    String subject = lost.size() == 1 ? "it is" : "they are";
    String stopFirst =
        causes.containsKey(DISK_HUNG) ? "stop " + name(causes.get(DISK_HUNG)) + " and " : "";
    String resume =
        mayResume(causes, voters)
            ? " But first, if no disk has gone back to a snapshot, run `resume`, which loses"
                + " nothing."
            : "";
    return "%s, or if %s lost for good, %srun `recover --lost %s --accept-data-loss`.%s"
        .formatted(safeWay, subject, stopFirst, joined(lost, ","), resume);
  }

  /** Whether the restarted members would be a majority with those that count. */
  private static boolean mayResume(Map<ReplicaCondition, List<Integer>> causes, int voters) {
    int unusable =
        causes.keySet().stream()
            .filter(it -> it != RESTARTED && it != UNCORROBORATED && it != REMOVED)
            .mapToInt(it -> causes.get(it).size())
            .sum();
    return causes.containsKey(DOWN)
        && !among(causes, RESTARTED, UNCORROBORATED).isEmpty()
        && 2 * unusable < voters;
  }

  private static String reachAgain(Map<ReplicaCondition, List<Integer>> causes) {
    return "Check the network from this machine to the client port of %s."
        .formatted(name(causes.get(UNREACHED)));
  }

  private static Map<ReplicaCondition, List<Integer>> causesIn(
      Map<Integer, ReplicaCondition> members) {
    Map<ReplicaCondition, List<Integer>> causes = new EnumMap<>(ReplicaCondition.class);
    new TreeMap<>(members)
        .forEach((node, it) -> causes.computeIfAbsent(it, _ -> new ArrayList<>()).add(node));
    causes.remove(WELL);
    return causes;
  }

  private static List<Integer> among(
      Map<ReplicaCondition, List<Integer>> causes, ReplicaCondition... conditions) {
    return Stream.of(conditions)
        .flatMap(condition -> causes.getOrDefault(condition, List.of()).stream())
        .sorted()
        .toList();
  }

  private static String describe(Map<ReplicaCondition, List<Integer>> causes) {
    var clauses = new ArrayList<String>();
    causes.forEach(
        (condition, nodes) ->
            clauses.add(name(nodes) + (nodes.size() == 1 ? " is " : " are ") + condition.phrase));
    return capitalized(String.join("; ", clauses)) + ".";
  }

  static String name(List<Integer> nodes) {
    return nodes.size() == 1
        ? "node " + nodes.getFirst()
        : "nodes " + joined(nodes.subList(0, nodes.size() - 1), ", ") + " and " + nodes.getLast();
  }

  private static String joined(List<Integer> nodes, String separator) {
    return nodes.stream().map(String::valueOf).collect(Collectors.joining(separator));
  }

  private static String capitalized(String text) {
    return Character.toUpperCase(text.charAt(0)) + text.substring(1);
  }
}
