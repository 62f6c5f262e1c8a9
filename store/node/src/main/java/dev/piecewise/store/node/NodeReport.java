package dev.piecewise.store.node;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.generation.GenerationState;
import dev.piecewise.store.identity.generation.PeerAddresses;
import dev.piecewise.store.identity.version.VersionReport;
import dev.piecewise.store.recovery.Places;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * What one node says of itself, in reply to {@code PIECEWISE NODE}. It asks no other node, so it
 * can answer however broken the cluster is. Counts begin when its process does.
 *
 * @param identity see {@link ClusterConfig#identity}
 * @param http where it serves metrics and the status page, or null
 * @param coordinated the transactions that its coordinators have answered
 * @param elections the elections that its replicas have won
 * @param verified whether every checksum in its folder has been seen to hold since its start
 * @param complete whether it knows which groups it is a member of, and counts in all of them
 * @param diskHung whether a write to its folder has been waiting for seconds
 * @param epoch that of its topology, or -1 if it has none
 * @param disk whether its disk has gone back, and whether it has its lease
 * @param heard the nodes that have lately spoken to it
 * @param mayBeCopy whether it has started with most nodes at new addresses, and no directory has
 *     served there yet
 * @param directory its copy of the directory, or null
 * @param marks how often its machines took each named branch
 */
public record NodeReport(
    String identity,
    VersionReport version,
    int id,
    long pid,
    String data,
    Address http,
    long coordinated,
    long elections,
    boolean verified,
    boolean complete,
    boolean diskHung,
    long epoch,
    DiskReport disk,
    List<Integer> heard,
    GenerationState generation,
    PeerAddresses addresses,
    boolean mayBeCopy,
    ResourceUsage usage,
    List<Replica> replicas,
    Replica directory,
    Map<String, Long> marks,
    FaultReport faults) {
  public NodeReport {
    version = Objects.requireNonNullElse(version, VersionReport.UNVERSIONED);
    faults = Objects.requireNonNullElse(faults, FaultReport.NONE);
    disk = Objects.requireNonNullElse(disk, DiskReport.SERVING);
    generation = Objects.requireNonNullElse(generation, GenerationState.FOUNDED);
    addresses = Objects.requireNonNullElse(addresses, new PeerAddresses(Map.of(), Map.of()));
  }

  /** Whether it holds all that it should, undamaged, so that another node's disk may now fail. */
  public boolean hasRecovered() {
    return verified && complete && !diskHung;
  }

  /** See {@link Generation#fork}. Empty while the node cannot tell which cluster it is in. */
  public OptionalLong fork() {
    return forkOf(generation, epoch, mayBeCopy);
  }

  static OptionalLong forkOf(GenerationState generation, long epoch, boolean mayBeCopy) {
    return mayBeCopy || epoch == Topology.NONE.epoch()
        ? OptionalLong.empty()
        : generation.knownFork();
  }

  /** Whether it started on a disk that had gone back, and has not caught up since. */
  public boolean hasOldDisk() {
    return disk.verdict() == DiskVerdict.OLD && !complete;
  }

  /**
   * This node's copy of one shard.
   *
   * @param serving whether it leads, as far as it knows, and is ready for requests
   * @param state whether it counts towards a majority and has all of its table, or else why not
   * @param knowsLeader whether it leads, or has lately heard from a leader
   * @param applied the log position that its table has reached
   * @param appliedEarlier the same about four seconds ago
   * @param inDoubt the attempts that it has voted for, as the leader, and not seen decided
   * @param orphaned those of them that another shard has forgotten, so that only {@code recover}
   *     can decide them
   * @param permanentIds the outcomes of undated ids that it keeps, as the leader
   * @param keys how many have a value, as the leader counts them
   * @param epochs by node, the epoch of the process that its log has registered
   * @param places null while it has a leader
   */
  public record Replica(
      int shard,
      long term,
      boolean serving,
      State state,
      boolean knowsLeader,
      long applied,
      long appliedEarlier,
      int inDoubt,
      int orphaned,
      long permanentIds,
      long keys,
      Map<Integer, Long> epochs,
      Places places) {
    public enum State {
      /**
       * It has no log, or only part of one: its disk was lost or damaged, or the replica is new.
       */
      NO_LOG,
      /** Its folder is a copy, or its node has a new address, and no leader has yet cleared it. */
      COPIED_LOG,
      /** Its own table, or the topology, shows that its log lacks a commit. */
      OLD_LOG,
      /**
       * Its log depends on a write of another shard, which no member of that has been heard to
       * hold. Or the other shards have not shown that it has all which they depend on.
       */
      UNCORROBORATED,
      /** It has started on a log that may be an old one, and no leader has yet cleared it. */
      RESTARTED,
      /** It is copying another replica's table, or needs to. */
      COPYING,
      /** It was away for so long that the others went on without its vote. */
      LEARNER,
      CAUGHT_UP
    }

    public boolean caughtUp() {
      return state == State.CAUGHT_UP;
    }

    /** Whether a peer has registered another process for its node, and it has yet to hear. */
    public boolean isFencedBy(Replica peer, int node) {
      return epochs.getOrDefault(node, 0L) < peer.epochs.getOrDefault(node, 0L);
    }
  }
}
