package dev.piecewise.store.recovery;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.recovery.RecoveryState.OpenSplit;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.table.SnapshotTransfer;
import dev.piecewise.store.table.TableReplica;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the steps of {@code recover} on one node. LOG and ROWS are answered with {@link
 * AttemptEvidence}, UNCERTAIN with {@link MarkedIds}, RETRACT with an {@link
 * AttemptEvidence.Retraction}, LOSS with the last that the shard's table has, and FENCE, FENCED and
 * REOPEN with a {@link FenceState}. Each other is answered with its {@link RecoveryState}, and the
 * machines ignore one that does not fit their state.
 *
 * <pre>
 * PIECEWISE RECOVER WAITING
 * PIECEWISE RECOVER LOG shard stamp position last
 * PIECEWISE RECOVER ROWS shard stamp key
 * PIECEWISE RECOVER LOSS shard name
 * PIECEWISE RECOVER RETRACT shard stamp origin number
 * PIECEWISE RECOVER UNCERTAIN shard id…
 * PIECEWISE RECOVER FENCE shard name doubts-old (first last deadline)…
 * PIECEWISE RECOVER FENCED|REOPEN shard
 * PIECEWISE RECOVER DISTRUST
 * PIECEWISE RECOVER OPEN
 * PIECEWISE RECOVER CHART
 * PIECEWISE RECOVER LOST node…
 * PIECEWISE RECOVER SPLIT parent epoch
 * PIECEWISE RECOVER DIRECTORY epoch node…
 * PIECEWISE RECOVER KEEP group
 * PIECEWISE RECOVER RESTART|RESTART-SALVAGED group term stored highest node…
 * </pre>
 */
public record RecoveryAdmin(Node node, Topology founding) {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryAdmin.class);

  /** A forced restart adds to this number, and must not overflow. */
  private static final long HIGHEST = 1L << 62;

  private static final int LOOKS = 100;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(2);

  /**
   * Blocks until the node's machines have answered.
   *
   * @throws IllegalArgumentException if the words name no step
   */
  public Record answer(List<String> words) {
    String step = words.isEmpty() ? "" : words.getFirst().toUpperCase(Locale.ROOT);
    if (step.equals("WAITING")) {
      return state();
    } else if (step.equals("LOG") && words.size() == 5) {
      return readerFor(words).log(Long.parseLong(words.get(3)), Long.parseLong(words.get(4)));
    } else if (step.equals("ROWS") && words.size() == 4) {
      return readerFor(words).rows(Bytes.wrap(HexFormat.of().parseHex(words.get(3))));
    } else if (step.equals("LOSS") && words.size() == 3) {
      return noteLoss(Integer.parseInt(words.get(1)), Long.parseLong(words.get(2)));
    } else if (step.equals("RETRACT") && words.size() == 5) {
      return retract(
          Integer.parseInt(words.get(1)),
          new AttemptId(
              Long.parseLong(words.get(2)),
              Long.parseLong(words.get(3)),
              Long.parseLong(words.get(4))));
    } else if (step.equals("UNCERTAIN") && words.size() > 2) {
      return markUncertain(Integer.parseInt(words.get(1)), words.subList(2, words.size()));
    } else if (step.equals("FENCE") && words.size() >= 4 && words.size() % 3 == 1) {
      return raiseFence(Integer.parseInt(words.get(1)), words.subList(2, words.size()));
    } else if (step.equals("FENCED") && words.size() == 2) {
      return fenceOf(Integer.parseInt(words.get(1)));
    } else if (step.equals("REOPEN") && words.size() == 2) {
      return reopen(Integer.parseInt(words.get(1)));
    } else if (step.equals("DISTRUST")) {
      node.send(DirectoryProtocol.HOST.at(node.id()), new DirectoryProtocol.Distrust());
    } else if (step.equals("OPEN")) {
      node.send(DirectoryProtocol.HOST.at(node.id()), new DirectoryProtocol.OpenDirectory());
    } else if (step.equals("CHART")) {
      LOG.warn("An operator restores the topology from this node's replica of the directory.");
      node.send(
          DirectoryProtocol.HOST.at(node.id()),
          new DirectoryProtocol.RestoreTopology(founding, directoryRows()));
    } else if (step.equals("LOST")) {
      node.send(
          DirectoryProtocol.HOST.at(node.id()), new DirectoryProtocol.NodesLost(idsFrom(1, words)));
    } else if (step.equals("SPLIT") && words.size() == 3) {
      node.send(
          Resharding.DIRECTOR.at(node.id(), ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY)),
          new Resharding.SplitDone(Integer.parseInt(words.get(1)), Long.parseLong(words.get(2))));
    } else if (step.equals("DIRECTORY") && words.size() > 2) {
      var order =
          new DirectoryProtocol.ReplaceDirectory(Long.parseLong(words.get(1)), idsFrom(2, words));
      LOG.warn("An operator puts the lost directory on nodes {}.", order.members());
      node.send(DirectoryProtocol.HOST.at(node.id()), order);
    } else if (step.equals("KEEP") && words.size() == 2) {
      String name = ReplicaGroup.nameOf(Integer.parseInt(words.get(1)));
      LOG.warn("An operator keeps the unfinished copy of group {}.", name);
      node.send(SnapshotTransfer.PEER.at(node.id(), name), new SnapshotTransfer.KeepCopy());
    } else if ((step.equals("RESTART") || step.equals("RESTART-SALVAGED")) && words.size() > 5) {
      var order =
          new Log.ForceRestart(
              idsFrom(5, words), Long.parseLong(words.get(4)), step.equals("RESTART-SALVAGED"));
      force(
          Integer.parseInt(words.get(1)),
          new Log.ForceIfUnchanged(
              Long.parseLong(words.get(2)), Long.parseLong(words.get(3)), order));
    } else {
      throw new IllegalArgumentException(
          "RECOVER takes WAITING, LOG, ROWS, LOSS, RETRACT, UNCERTAIN, FENCE, FENCED, REOPEN,"
              + " DISTRUST, OPEN, CHART, LOST, SPLIT, DIRECTORY, KEEP, RESTART or RESTART-SALVAGED."
              + " Use the recover of this node's release");
    }
    return state();
  }

  /** Its table, with the commands beyond it that the log has without a gap. */
  private List<Disk.Row> directoryRows() {
    var address = Log.REPLICA.at(node.id(), ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY));
    var rows = new TreeMap<Bytes, Disk.Row>();
    long applied =
        node.inspectDisk(
                address.as(Table.REPLICA),
                TableReplica.class,
                (table, disk) -> {
                  disk.scan(Bytes.EMPTY, Table.END, Integer.MAX_VALUE)
                      .forEach(row -> rows.put(row.key(), row));
                  return table.status().applied();
                })
            .join();
    for (long position = applied + 1; ; position++) {
      Optional<List<Disk.Change>> changes =
          AttemptEvidenceReader.changesAt(node, address.name(), position);
      if (changes.isEmpty()) {
        return List.copyOf(rows.values());
      }
      // No entry of a topology is ever deleted.
      for (Disk.Change change : changes.get()) {
        if (change instanceof Disk.Put(Bytes key, Object value)) {
          rows.put(key, new Disk.Row(key, value));
        }
      }
    }
  }

  /** A table has only what is committed, so the answer shows an earlier order of the same name. */
  private ShardRow.LastLoss noteLoss(int shard, long name) {
    var address = Reconciliation.at(node.id(), shard);
    ShardRow.LastLoss noted =
        node.inspectDisk(
                address.as(Table.REPLICA),
                TableReplica.class,
                (_, disk) ->
                    disk.get(RowKeys.LAST_LOSS) instanceof ShardRow.LastLoss stored
                        ? stored
                        : new ShardRow.LastLoss(0, 0))
            .join();
    if (noted.name() != name) {
      node.send(address, new Reconciliation.NoteLoss(name));
    }
    return noted;
  }

  private AttemptEvidence.Retraction retract(int shard, AttemptId attemptId) {
    node.send(Reconciliation.at(node.id(), shard), new Reconciliation.RetractVote(attemptId));
    return new AttemptEvidence.Retraction(isSoonTrue(() -> !hasYes(shard, attemptId)));
  }

  private boolean hasYes(int shard, AttemptId attemptId) {
    return node.inspectDisk(
            Table.REPLICA.at(node.id(), ReplicaGroup.nameOf(shard)),
            TableReplica.class,
            (_, disk) ->
                switch (disk.get(RowKeys.vote(attemptId))) {
                  case ShardRow.VoteRecord cast -> cast.vote() instanceof Vote.Yes;
                  case ShardRow.AbridgedVote _ -> true;
                  case null, default -> false;
                })
        .join();
  }

  /** Gives the replica a moment to obey. If it takes longer, a later answer shows that it has. */
  private static boolean isSoonTrue(BooleanSupplier condition) {
    for (int look = 0; look < LOOKS; look++) {
      if (condition.getAsBoolean()) {
        return true;
      }
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
    return false;
  }

  private MarkedIds markUncertain(int shard, List<String> hexIds) {
    var address = Reconciliation.at(node.id(), shard);
    List<Bytes> ids = hexIds.stream().map(hex -> Bytes.wrap(HexFormat.of().parseHex(hex))).toList();
    List<Bytes> unmarked = byMark(shard, ids).get(false);
    if (!unmarked.isEmpty()) {
      node.send(address, new Reconciliation.MarkUncertain(unmarked));
    }
    isSoonTrue(() -> holds(shard, it -> it.hasStoredListedIds() && !it.isMarking()));
    return new MarkedIds(
        byMark(shard, ids).get(true).stream().map(MarkedIds::hexOf).toList(),
        holds(shard, Participant::hasStoredListedIds));
  }

  private FenceState raiseFence(int shard, List<String> words) {
    var closed = new ArrayList<IdFence.Closed>();
    for (int at = 2; at < words.size(); at += 3) {
      int first = Integer.parseInt(words.get(at));
      int last = Integer.parseInt(words.get(at + 1));
      if (first < 0 || last < first || last >= Slots.COUNT) {
        throw new IllegalArgumentException("those are no slots");
      }
      closed.add(new IdFence.Closed(new SlotRange(first, last), Long.parseLong(words.get(at + 2))));
    }
    var fence = new IdFence(Boolean.parseBoolean(words.get(1)), closed);
    node.send(
        Reconciliation.at(node.id(), shard),
        new Reconciliation.RaiseFence(Long.parseLong(words.getFirst()), fence));
    isSoonTrue(() -> holds(shard, Participant::hasStoredListedIds));
    return fenceOf(shard);
  }

  /** Returns the fence from before the order. */
  private FenceState reopen(int shard) {
    FenceState before = fenceOf(shard);
    if (!before.fence().closed().isEmpty()) {
      LOG.warn("An operator reopens the closed slots of shard {}.", shard);
      node.send(Reconciliation.at(node.id(), shard), new Reconciliation.Reopen());
    }
    return before;
  }

  private FenceState fenceOf(int shard) {
    boolean serving = holds(shard, it -> it.servedSlots().isPresent());
    ShardRow.Generation row =
        node.inspectDisk(
                Table.REPLICA.at(node.id(), ReplicaGroup.nameOf(shard)),
                TableReplica.class,
                (_, disk) ->
                    disk.get(RowKeys.GENERATION) instanceof ShardRow.Generation stored
                        ? stored
                        : new ShardRow.Generation(0, 0))
            .join();
    return new FenceState(
        row.fence().orElse(IdFence.NONE),
        row.fencesRaised(),
        serving,
        holds(shard, Participant::hasStoredListedIds));
  }

  private boolean holds(int shard, Predicate<Participant> condition) {
    return node.inspect(Shard.at(node.id(), shard), Participant.class, condition::test).join();
  }

  private Map<Boolean, List<Bytes>> byMark(int shard, List<Bytes> ids) {
    return node.inspectDisk(
            Table.REPLICA.at(node.id(), ReplicaGroup.nameOf(shard)),
            TableReplica.class,
            (_, disk) ->
                ids.stream()
                    .collect(
                        Collectors.partitioningBy(
                            id ->
                                disk.get(RowKeys.id(id)) instanceof ShardRow.OutcomeRecord row
                                    && row.outcome().isUncertain())))
        .join();
  }

  private AttemptEvidenceReader readerFor(List<String> words) {
    return new AttemptEvidenceReader(
        node, Integer.parseInt(words.get(1)), Long.parseLong(words.get(2)));
  }

  private void force(int group, Log.ForceIfUnchanged request) {
    List<Integer> members = request.order().members();
    require(members.contains(node.id()), "this node must be among the members");
    require(request.order().highest() < HIGHEST, "that position is out of range");
    String name = ReplicaGroup.nameOf(group);
    LOG.warn("An operator restarts the log of group {} from this node, with {}.", name, members);
    node.send(Log.REPLICA.at(node.id(), name), request);
  }

  private static List<Integer> idsFrom(int first, List<String> words) {
    List<Integer> ids = words.stream().skip(first).map(Integer::valueOf).distinct().toList();
    require(ids.stream().allMatch(id -> id >= 0), "an id is not negative");
    return ids;
  }

  private RecoveryState state() {
    NodeAgent.Status host =
        node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status)
            .join();
    Topology topology = host.topology();
    return new RecoveryState(
        topology.epoch(),
        host.informed(),
        nodesWith(ClusterMember.Role.REMOVED, topology).stream().filter(node::isExcluded).toList(),
        node.heard(),
        nodesWith(ClusterMember.Role.HOLDER, topology),
        topology.groups().stream()
            .filter(replicaGroup -> !replicaGroup.members().isEmpty())
            .map(
                replicaGroup ->
                    new RecoveryState.GroupHosts(
                        replicaGroup.id(), replicaGroup.hosts(), slotsOf(replicaGroup, topology)))
            .toList(),
        host.groups().stream().flatMap(group -> logOf(group).stream()).toList(),
        topology.groups().stream()
            .flatMap(replicaGroup -> splitInto(replicaGroup).stream())
            .toList(),
        parentsIn(topology));
  }

  private static Map<Integer, Integer> parentsIn(Topology topology) {
    var parents = new TreeMap<Integer, Integer>();
    for (ReplicaGroup replicaGroup : topology.groups()) {
      if (replicaGroup.task().orElse(null) instanceof ReplicaGroup.Birth birth) {
        parents.put(replicaGroup.id(), birth.parent());
      }
      replicaGroup
          .share()
          .map(ReplicaGroup.OwnedSlots::parent)
          .filter(it -> it != ReplicaGroup.NO_PARENT)
          .ifPresent(it -> parents.put(replicaGroup.id(), it));
    }
    return parents;
  }

  private Optional<OpenSplit> splitInto(ReplicaGroup child) {
    if (!(child.task().orElse(null) instanceof ReplicaGroup.Birth birth)) {
      return Optional.empty();
    }
    boolean isFounding = birth instanceof ReplicaGroup.Bootstrapping;
    return Optional.of(
        node.inspect(
                Shard.at(node.id(), child.id()),
                Participant.class,
                it ->
                    new OpenSplit(
                        birth.parent(),
                        child.id(),
                        child.epoch(),
                        isFounding,
                        it.servedSlots().filter(slots -> slots.first() == birth.at()).isPresent(),
                        it.awaitsSlots(),
                        it.servedSlots().filter(slots -> slots.first() != birth.at()).orElse(null)))
            .exceptionally(
                _ ->
                    new OpenSplit(
                        birth.parent(), child.id(), child.epoch(), isFounding, false, false, null))
            .join());
  }

  /** A child may have begun to serve its slots before the topology shows it. */
  private static SlotRange slotsOf(ReplicaGroup replicaGroup, Topology topology) {
    return replicaGroup.task().orElse(null) instanceof ReplicaGroup.Birth birth
        ? slotsOf(topology.group(birth.parent()).orElseThrow(), topology).from(birth.at())
        : replicaGroup.share().map(ReplicaGroup.OwnedSlots::slots).orElse(null);
  }

  private static List<Integer> nodesWith(ClusterMember.Role role, Topology topology) {
    return topology.members().stream()
        .filter(it -> it.role() == role)
        .map(ClusterMember::id)
        .toList();
  }

  /** Empty if the replica is just being created or retired. */
  private Optional<RecoveryState.ReplicaLog> logOf(int group) {
    var address = Log.REPLICA.at(node.id(), ReplicaGroup.nameOf(group));
    return node.inspect(address, Replica.class, Replica::status)
        .thenCombine(
            node.inspectDisk(address.as(Table.REPLICA), TableReplica.class, TableLook::of),
            (log, table) -> Optional.of(describe(group, log, table.status(), table.copiedTo())))
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  private record TableLook(TableReplica.Status status, long copiedTo) {
    /** Rows are copied in order, so it finds the first seven bytes of the last key, bit by bit. */
    static TableLook of(TableReplica table, Disk disk) {
      TableReplica.Status status = table.status();
      long last = 0;
      if (status.applied() == 0 && status.exactFrom() > 0) {
        for (long bit = 1L << 55; bit > 0; bit >>= 1) {
          Bytes from = Bytes.wrap(ByteBuffer.allocate(8).putLong(last | bit).array()).slice(1, 8);
          if (from.compareTo(Table.END) < 0 && !disk.scan(from, Table.END, 1).isEmpty()) {
            last |= bit;
          }
        }
      }
      return new TableLook(status, last);
    }
  }

  private static RecoveryState.ReplicaLog describe(
      int group, ReplicaStatus log, TableReplica.Status table, long copiedTo) {
    return new RecoveryState.ReplicaLog(
        group,
        log.node(),
        log.term(),
        log.elected(),
        log.leading(),
        log.trusted(),
        log.refilling() || log.belowFloor() || log.contradicted(),
        log.contradicted(),
        log.forcing(),
        log.members().voters(),
        log.members().outgoing(),
        log.lastTerm(),
        log.lastIndex(),
        log.forgotten(),
        log.stored(),
        log.applied(),
        table.exactFrom(),
        table.beforeCopy(),
        log.history(),
        log.origin().orElse(null),
        log.uncorroborated(),
        Places.of(log),
        copiedTo);
  }

  static void require(boolean condition, String complaint) {
    if (!condition) {
      throw new IllegalArgumentException(complaint);
    }
  }
}
