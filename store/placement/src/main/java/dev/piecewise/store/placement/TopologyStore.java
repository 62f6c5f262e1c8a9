package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The directory's table during one reign: the chart as committed, and a draft that runs ahead of it
 * by the writes which are on their way. All that one handler changes is one write.
 */
final class TopologyStore {
  /** Beyond this, only the tasks that are under way may add writes, and they are few. */
  private static final int MOST_UNWRITTEN = 64;

  /** A write on its way, with what it will make true and what may then be said. */
  private record Unwritten(
      Topology chart, TopologyTimelines eras, List<DirectoryProtocol.ForwardedReply> answers) {}

  private final long reign;
  private final int mostReceipts;
  private final Deque<Unwritten> unwritten = new ArrayDeque<>();
  private final List<Disk.Change> edits = new ArrayList<>();
  private final List<DirectoryProtocol.ForwardedReply> answers = new ArrayList<>();

  /** By serial. */
  private final TreeMap<Long, ChangeRecord> receipts = new TreeMap<>();

  /** By id, who last asked for each change that is under way. */
  private final TreeMap<Long, Ref<Placement.Answer>> askers = new TreeMap<>();

  private Topology committed;
  private Topology draft;
  private TopologyTimelines committedEras;
  private TopologyTimelines draftEras;
  private long writes;
  private long confirmations;

  TopologyStore(long reign, Topology founding, List<Disk.Row> rows, PlacementSettings settings) {
    this.reign = reign;
    mostReceipts = settings.mostReceipts();
    committed = DirectoryRows.chartIn(rows, founding);
    draft = committed;
    committedEras = DirectoryRows.erasIn(rows);
    draftEras = committedEras;
    DirectoryRows.valuesIn(rows, ChangeRecord.class)
        .forEach(changeRecord -> receipts.put(changeRecord.serial(), changeRecord));
  }

  Topology committed() {
    return committed;
  }

  Topology draft() {
    return draft;
  }

  TopologyTimelines committedEras() {
    return committedEras;
  }

  TopologyTimelines draftEras() {
    return draftEras;
  }

  void put(TopologyTimelines topologyTimelines) {
    if (!topologyTimelines.equals(draftEras)) {
      draftEras = topologyTimelines;
      edits.add(new Disk.Put(DirectoryRows.ERAS, topologyTimelines));
    }
  }

  boolean hasRoom() {
    return unwritten.size() < MOST_UNWRITTEN;
  }

  void putMember(int id, ClusterMember.Addresses addresses, ClusterMember.Role role) {
    ClusterMember.Presence presence =
        draft.member(id).map(ClusterMember::presence).orElse(ClusterMember.Presence.STEADY);
    put(new ClusterMember(id, draft.epoch() + 1, addresses, role, presence));
  }

  void putPresence(ClusterMember clusterMember, ClusterMember.Presence presence) {
    put(
        new ClusterMember(
            clusterMember.id(),
            draft.epoch() + 1,
            clusterMember.addresses(),
            clusterMember.role(),
            presence));
  }

  private void put(ClusterMember clusterMember) {
    put(new Topology(clusterMember.epoch(), List.of(clusterMember), List.of()));
  }

  void putWitness(String location) {
    if (!location.equals(draft.witness())) {
      long epoch = draft.epoch() + 1;
      var settings = new ClusterSettings(epoch, location, draft.witness(), draft.generation());
      put(new Topology(epoch, List.of(), List.of(), Optional.of(settings)));
    }
  }

  /** Shards may have obeyed orders that this chart has lost, and ignore any with a lower epoch. */
  void skipEpochs() {
    long epoch = draft.epoch() + Topology.EPOCHS_SKIPPED;
    ClusterMember any = draft.members().getFirst();
    put(new ClusterMember(any.id(), epoch, any.addresses(), any.role(), any.presence()));
  }

  /** Whether there has been a recovery, so that the chart may lack splits that were made. */
  boolean mayHaveLostSplits() {
    return draft.isRecovered()
        || draftEras.eras().stream().anyMatch(TopologyTimelines.TimelineId::forced);
  }

  /** Stamps the group with the next epoch. */
  void put(ReplicaGroup replicaGroup) {
    long epoch = draft.epoch() + 1;
    put(new Topology(epoch, List.of(), List.of(replicaGroup.inEpoch(epoch))));
  }

  /** Takes a later chart, in which open requests may have ended. Their clients will ask anew. */
  void restore(Topology later) {
    put(later);
    open().forEach(this::forget);
    askers.clear();
  }

  private void put(Topology change) {
    draft = draft.with(change);
    edits.addAll(DirectoryRows.of(change));
  }

  /** Answers a request that has been taken before, now or when it ends. False if it is new. */
  boolean repeat(Placement.Ask ask) {
    Optional<ChangeRecord> known =
        receipts.values().stream()
            .filter(changeRecord -> changeRecord.id() == ask.id())
            .findFirst();
    known.ifPresent(
        changeRecord -> {
          askers.put(ask.id(), ask.client());
          answerIfEnded(changeRecord);
        });
    return known.isPresent();
  }

  boolean hasRoomForReceipt() {
    return open().size() < mostReceipts;
  }

  /** Takes a new request, which has ended or else waits for a group's task or for a drain. */
  void file(Placement.Ask ask, Optional<Integer> group, Optional<ChangeOutcome> outcome) {
    long serial = receipts.isEmpty() ? 0 : receipts.lastKey() + 1;
    if (receipts.size() >= mostReceipts) {
      forget(
          receipts.values().stream()
              .filter(it -> it.outcome().isPresent())
              .findFirst()
              .orElseThrow());
    }
    askers.put(ask.id(), ask.client());
    put(new ChangeRecord(serial, ask.id(), ask.change(), group, outcome));
  }

  /** The requests that have not ended. */
  List<ChangeRecord> open() {
    return receipts.values().stream()
        .filter(changeRecord -> changeRecord.outcome().isEmpty())
        .toList();
  }

  /** The changes that are remembered and were not refused, oldest first. */
  List<TopologyChange> granted() {
    return receipts.values().stream()
        .filter(
            changeRecord -> !(changeRecord.outcome().orElse(null) instanceof ChangeOutcome.Refused))
        .map(ChangeRecord::change)
        .toList();
  }

  void end(ChangeRecord open, ChangeOutcome changeOutcome) {
    put(
        new ChangeRecord(
            open.serial(), open.id(), open.change(), open.group(), Optional.of(changeOutcome)));
  }

  private void put(ChangeRecord changeRecord) {
    receipts.put(changeRecord.serial(), changeRecord);
    edits.add(new Disk.Put(DirectoryRows.keyOf(changeRecord), changeRecord));
    answerIfEnded(changeRecord);
  }

  private void forget(ChangeRecord changeRecord) {
    receipts.remove(changeRecord.serial());
    edits.add(new Disk.Delete(DirectoryRows.keyOf(changeRecord)));
  }

  private void answerIfEnded(ChangeRecord changeRecord) {
    if (changeRecord.outcome().isPresent() && askers.containsKey(changeRecord.id())) {
      var answer = new Placement.Answer(changeRecord.id(), changeRecord.outcome().get());
      answers.add(new DirectoryProtocol.ForwardedReply(askers.remove(changeRecord.id()), answer));
    }
  }

  /** Writes the edits. An answer goes out once everything before it has been written. */
  void flush(Context context) {
    if (!edits.isEmpty() || (!answers.isEmpty() && !unwritten.isEmpty())) {
      ask(new Table.Write(reign, ++writes, edits), context);
      unwritten.add(new Unwritten(draft, draftEras, List.copyOf(answers)));
    } else {
      answers.forEach(answer -> send(answer, context));
    }
    edits.clear();
    answers.clear();
  }

  /** The oldest write has committed. Returns the answers that waited for it. */
  List<DirectoryProtocol.ForwardedReply> written() {
    Unwritten write = unwritten.removeFirst();
    committed = write.chart();
    committedEras = write.eras();
    return write.answers();
  }

  /** Asks whether this reign still holds, and returns the number of the question. */
  long confirm(Context context) {
    ask(new Table.ConfirmLeadership(reign, ++confirmations), context);
    return confirmations;
  }

  void moveTo(List<Integer> members, long epoch, Context context) {
    ask(new Table.ChangeMembers(reign, members, epoch), context);
  }

  static void send(DirectoryProtocol.ForwardedReply answer, Context context) {
    context.send(DirectoryProtocol.HOST.at(answer.client().node()), answer);
  }

  private static void ask(Table.Request request, Context context) {
    context.send(context.self(Table.REPLICA), request);
  }
}
