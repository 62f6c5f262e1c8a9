package dev.piecewise.store.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.piecewise.store.node.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The state of a cluster, as {@code status --json} prints it. What is not known is null.
 *
 * @param directoryLeader null while the directory has none, which stops only resharding
 * @param directoryState never {@code MOVING}
 * @param directoryDiagnosis left out while the directory is healthy
 * @param inDoubt undecided votes, so a transaction counts once for each shard that awaits its end
 * @param orphaned those of them that only {@code recover} can decide, since a shard went back in
 *     time and the others have forgotten the transaction
 * @param permanentIds the outcomes of undated ids, which are kept for ever, on the shards that
 *     serve
 */
public record Status(
    List<Node> nodes,
    List<Shard> shards,
    Integer directoryLeader,
    List<Integer> directoryReplicas,
    Health directoryState,
    @JsonInclude(JsonInclude.Include.NON_NULL) Diagnosis directoryDiagnosis,
    List<WitnessStatus> witnesses,
    VersionStatus version,
    long inDoubt,
    long orphaned,
    long permanentIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Blocked> blocked) {
  public Status {
    blocked = Objects.requireNonNullElse(blocked, List.of());
  }

  /**
   * An attempt that holds keys on one shard until others, which are unavailable, are back.
   *
   * @param id the client's, or null
   * @param keys the first ten
   */
  public record Blocked(int shard, String id, List<String> keys, List<Integer> waitsFor) {}

  /**
   * A node. It is {@code DOWN} if it does not answer, whether dead, paused or out of reach, and
   * also if it answers that its disk hangs.
   *
   * @param oldDisk it started on a disk that had gone back, and has not caught up since
   * @param waiting it can reach neither the directory nor a witness, to learn whether its disk has
   * @param slow {@code cpu}, {@code disk} or {@code network}, if it is so much slower than most
   *     that it is to lead nothing
   * @param cold it has started, and is handed no lead until it is warm
   * @param diskFull its disk is nearly full
   * @param brokenLinks the nodes that it reaches only through a relay
   */
  public record Node(
      int id,
      Address client,
      Address peer,
      Address http,
      Long pid,
      String data,
      Life state,
      long coordinated,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean drained,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean diskHung,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean oldDisk,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean waiting,
      @JsonInclude(JsonInclude.Include.NON_NULL) String zone,
      @JsonInclude(JsonInclude.Include.NON_NULL) String slow,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cold,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<BrokenLink> brokenLinks,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean diskFull) {
    public Node {
      brokenLinks = Objects.requireNonNullElse(brokenLinks, List.of());
    }

    /** Directly, or through one of these. */
    private boolean reaches(Node other, List<Node> relays) {
      return isLinkedTo(other)
          || relays.stream().anyMatch(it -> isLinkedTo(it) && it.isLinkedTo(other));
    }

    private boolean isLinkedTo(Node other) {
      return brokenLinks.stream().noneMatch(it -> it.peer() == other.id)
          && other.brokenLinks.stream().noneMatch(it -> it.peer() == id);
    }
  }

  public record BrokenLink(int peer, int relay) {}

  /**
   * A shard. Each of its {@code slots} is a first and a last slot. It has a diagnosis if it is
   * degraded or unavailable.
   *
   * @param full writes that would add data to it are refused
   * @param awaitsRoom it would be repaired or drained, if some node's disk had room for it
   */
  public record Shard(
      int id,
      List<List<Integer>> slots,
      List<Integer> replicas,
      Integer leader,
      Health state,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pinned,
      @JsonInclude(JsonInclude.Include.NON_NULL) Diagnosis diagnosis,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean full,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsRoom) {}

  public enum Life {
    UP,
    /** It serves clients, but some replica of its own does not count yet. */
    RECOVERING,
    DOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public enum Health {
    HEALTHY,
    /** It serves, but lacks a replica. With three, it would not serve if it lost another. */
    DEGRADED,
    UNAVAILABLE,
    /** It serves, and is being moved or split. */
    MOVING;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** For the status page, which has no password. */
  public Status withoutKeys() {
    return new Status(
        nodes,
        shards,
        directoryLeader,
        directoryReplicas,
        directoryState,
        directoryDiagnosis,
        witnesses,
        version,
        inDoubt,
        orphaned,
        permanentIds,
        blocked.stream()
            .map(it -> new Blocked(it.shard(), null, List.of(), it.waitsFor()))
            .toList());
  }

  Status withWitnesses(List<WitnessStatus> others) {
    return new Status(
        nodes,
        shards,
        directoryLeader,
        directoryReplicas,
        directoryState,
        directoryDiagnosis,
        others,
        version,
        inDoubt,
        orphaned,
        permanentIds,
        blocked);
  }

  /** Null, and left out, if nothing is wrong with them. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public WitnessStatus.Problem witnessProblem() {
    return WitnessStatus.problemWith(witnesses);
  }

  public long count(Health health) {
    return shards.stream().filter(shard -> shard.state() == health).count();
  }

  public boolean allHealthy() {
    return count(Health.HEALTHY) == shards.size()
        && nodes.stream().noneMatch(node -> node.state() == Life.RECOVERING || node.diskHung());
  }

  /**
   * Whether a group has a replica in this zone, and no majority of live votes outside it that reach
   * each other.
   *
   * @param diagnosis null if it has none
   */
  public boolean needsZone(String zone, List<Integer> replicas, Diagnosis diagnosis) {
    var conditions = new HashMap<Integer, ReplicaCondition>();
    if (diagnosis != null) {
      diagnosis.causes().forEach((cause, ids) -> ids.forEach(id -> conditions.put(id, cause)));
    }
    List<Node> members = nodes.stream().filter(it -> replicas.contains(it.id())).toList();
    List<Node> left = liveBut(it -> zone.equals(it.zone()));
    List<Node> voting =
        members.stream()
            .filter(it -> !zone.equals(it.zone()) && it.state() != Life.DOWN)
            .filter(
                it -> conditions.getOrDefault(it.id(), ReplicaCondition.WELL).countsTowardsQuorum())
            .toList();
    long votesLeft =
        voting.stream()
            .mapToLong(one -> voting.stream().filter(it -> one.reaches(it, left)).count())
            .max()
            .orElse(0);
    long voters =
        replicas.stream().filter(id -> conditions.get(id) != ReplicaCondition.REMOVED).count();
    return 2 * votesLeft <= voters && members.stream().anyMatch(it -> zone.equals(it.zone()));
  }

  /** Whether two other nodes would lose each other without this one, over a broken link. */
  boolean isOnlyRelay(int node) {
    List<Node> left = liveBut(it -> it.id() == node);
    return left.stream()
        .filter(one -> one.brokenLinks().stream().anyMatch(it -> it.relay() == node))
        .anyMatch(one -> !left.stream().allMatch(it -> one.reaches(it, left)));
  }

  private List<Node> liveBut(Predicate<Node> isLost) {
    return nodes.stream().filter(it -> it.state() != Life.DOWN && !isLost.test(it)).toList();
  }

  public long heldBy(int node) {
    return shards.stream().filter(shard -> shard.replicas().contains(node)).count();
  }

  public long ledBy(int node) {
    return shards.stream().filter(shard -> Integer.valueOf(node).equals(shard.leader())).count();
  }

  public Shard ownerOf(int slot) {
    return shards.stream()
        .filter(shard -> shard.slots().stream().anyMatch(r -> r.get(0) <= slot && slot <= r.get(1)))
        .findFirst()
        .orElseThrow();
  }
}
