package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The directory's table while one replica leads. A change of the topology is first in the
 * <em>draft</em>, then <em>logged</em> as {@link UnwitnessedChanges}, and <em>committed</em> by a
 * second write once two witnesses have it. Only then is anyone told. All that one handler changes
 * is one write.
 */
final class TopologyStore {
  /** Beyond this, only the tasks that are under way may add writes, and they are few. */
  private static final int MOST_UNWRITTEN = 64;

  private static final int SERIAL_BITS = 40;

  /** What the table holds after some write. */
  private record Contents(
      Topology committed, Topology logged, TopologyTimelines eras, long position) {}

  /** A write on its way, with what it will make true and what may then be said. */
  private record Unwritten(Contents contents, List<DirectoryProtocol.ForwardedReply> answers) {}

  /** An answer that rests on the topology of this epoch. */
  private record HeldAnswer(long epoch, DirectoryProtocol.ForwardedReply reply) {}

  private final long leadership;
  private final int mostReceipts;
  private final Deque<Unwritten> unwritten = new ArrayDeque<>();
  private final List<Disk.Change> edits = new ArrayList<>();
  private final List<HeldAnswer> answers = new ArrayList<>();

  /** By serial. */
  private final TreeMap<Long, ChangeRecord> receipts = new TreeMap<>();

  /** By id, who last asked for each change that is under way. */
  private final TreeMap<Long, Ref<Placement.Answer>> askers = new TreeMap<>();

  /** After the last write that was acknowledged. */
  private Contents written;

  /** After the last that was sent. */
  private Contents sent;

  private Topology draft;

  /** The latest topology that the witnesses are known to have. */
  private Topology witnessed;

  private TopologyTimelines draftEras;

  private long draftPosition;
  private LoggedObservations sentObservations;
  private LoggedObservations observations;
  private long writes;
  private long confirmations;

  TopologyStore(
      long leadership, Topology founding, List<Disk.Row> rows, PlacementSettings settings) {
    this.leadership = leadership;
    mostReceipts = settings.mostReceipts();
    witnessed = DirectoryRows.topologyIn(rows, founding);
    draft =
        DirectoryRows.valuesIn(rows, UnwitnessedChanges.class).stream()
            .map(UnwitnessedChanges::changes)
            .reduce(witnessed, Topology::with);
    draftEras = DirectoryRows.erasIn(rows);
    draftPosition = DirectoryRows.valuesIn(rows, Long.class).stream().findAny().orElse(1L);
    written = new Contents(witnessed, draft, draftEras, draftPosition);
    sent = written;
    observations =
        DirectoryRows.valuesIn(rows, LoggedObservations.class).stream()
            .findAny()
            .orElse(LoggedObservations.NONE);
    sentObservations = observations;
    DirectoryRows.valuesIn(rows, ChangeRecord.class)
        .forEach(changeRecord -> receipts.put(changeRecord.serial(), changeRecord));
  }

  /** The topology that nodes and shards may be told. */
  Topology committed() {
    return written.committed();
  }

  /** The latest that the witnesses may have. */
  Topology logged() {
    return written.logged();
  }

  TopologyRecord loggedRecord() {
    return new TopologyRecord(written.position(), written.logged());
  }

  boolean isPositionLogged() {
    return written.position() == draftPosition;
  }

  void usePositionAfter(long taken) {
    draftPosition = Math.max(draftPosition, taken + 1);
  }

  void onWitnessed(Topology topology) {
    Require.that(topology.epoch() <= logged().epoch(), "only what is logged goes to the witness");
    witnessed = topology.epoch() > witnessed.epoch() ? topology : witnessed;
  }

  LoggedObservations observations() {
    return observations;
  }

  void put(LoggedObservations latest) {
    observations = latest;
  }

  long writesSent() {
    return writes;
  }

  long writesAcknowledged() {
    return writes - unwritten.size();
  }

  boolean isIdle() {
    return unwritten.isEmpty();
  }

  Topology draft() {
    return draft;
  }

  TopologyTimelines committedEras() {
    return written.eras();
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
    put(new ClusterMember(id, draft.epoch() + 1, addresses, role));
  }

  private void put(ClusterMember clusterMember) {
    put(new Topology(clusterMember.epoch(), List.of(clusterMember), List.of()));
  }

  void putUsers(UserList users) {
    put(new Topology(users.epoch(), List.of(), List.of(), Optional.empty(), Optional.of(users)));
  }

  /**
   * Shards may have obeyed orders that this topology has lost, and ignore any with a lower epoch.
   */
  void skipEpochs() {
    long epoch = draft.epoch() + Topology.EPOCHS_SKIPPED;
    ClusterMember any = draft.members().getFirst();
    put(new ClusterMember(any.id(), epoch, any.addresses(), any.role()));
  }

  /** Whether there has been a recovery, so that the topology may lack splits that were made. */
  boolean mayHaveLostSplits() {
    return draft.isRecovered()
        || draftEras.eras().stream().anyMatch(TopologyTimelines.TimelineId::forced);
  }

  /** Stamps the group with the next epoch. */
  void put(ReplicaGroup replicaGroup) {
    long epoch = draft.epoch() + 1;
    put(new Topology(epoch, List.of(), List.of(replicaGroup.inEpoch(epoch))));
  }

  /** The same for a group with a new task or aim. A move has two stages. */
  void putTask(ReplicaGroup group) {
    put(
        group.task().orElseThrow() instanceof ReplicaGroup.Moving
            ? group.stagedAfter(draft.group(group.id()).orElseThrow(), draft.epoch() + 1)
            : group);
  }

  /** Takes a later topology, in which open requests may have ended. Their clients will ask anew. */
  void restore(Topology later) {
    put(later.since(draft.epoch()));
    open().forEach(this::forget);
    askers.clear();
  }

  private void put(Topology change) {
    draft = draft.with(change);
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
    long serial = nextSerial();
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
    return grantedAmong(receipts.values());
  }

  /** The draft's place among the requests. A recovery may use serials again, so it counts too. */
  long fence() {
    return ((draft.epoch() / Topology.EPOCHS_SKIPPED) << SERIAL_BITS) + nextSerial();
  }

  /** Those from a {@link #fence} on. Empty unless they are all remembered. */
  Optional<List<TopologyChange>> grantedSince(long fence) {
    long count = fence() - fence;
    Collection<ChangeRecord> since = receipts.tailMap(nextSerial() - count).values();
    return since.size() == count ? Optional.of(grantedAmong(since)) : Optional.empty();
  }

  Optional<ChangeOutcome> outcomeOf(long id) {
    return receipts.values().stream()
        .filter(it -> it.id() == id)
        .findFirst()
        .flatMap(ChangeRecord::outcome);
  }

  private long nextSerial() {
    return receipts.isEmpty() ? 0 : receipts.lastKey() + 1;
  }

  private static List<TopologyChange> grantedAmong(Collection<ChangeRecord> records) {
    return records.stream()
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
      var reply = new DirectoryProtocol.ForwardedReply(askers.remove(changeRecord.id()), answer);
      // A client asks again and again while the witnesses are out of reach.
      if (answers.stream().noneMatch(held -> held.reply().equals(reply))) {
        answers.add(new HeldAnswer(draft.epoch(), reply));
      }
    }
  }

  /** Writes what has changed. An answer goes out once everything before it has been committed. */
  void flush(Context context) {

    List<DirectoryProtocol.ForwardedReply> due =
        answers.stream().filter(this::isDue).map(HeldAnswer::reply).toList();
    answers.removeIf(this::isDue);
    addRows();
    if (!edits.isEmpty() || (!due.isEmpty() && !unwritten.isEmpty())) {
      ask(new Table.Write(leadership, ++writes, edits), context);
      sent = new Contents(witnessed, draft, draftEras, draftPosition);
      unwritten.add(new Unwritten(sent, due));
    } else {
      due.forEach(answer -> send(answer, context));
    }
    edits.clear();
  }

  private boolean isDue(HeldAnswer answer) {
    return answer.epoch() <= witnessed.epoch();
  }

  private void addRows() {
    boolean commits = witnessed.epoch() > sent.committed().epoch();
    if (commits) {
      edits.addAll(DirectoryRows.of(witnessed.since(sent.committed().epoch())));
    }
    if (draft.epoch() > witnessed.epoch()) {
      if (commits || draft.epoch() > sent.logged().epoch()) {
        var changes = new UnwitnessedChanges(draft.since(witnessed.epoch()));
        edits.add(new Disk.Put(DirectoryRows.UNWITNESSED, changes));
      }
    } else if (sent.logged().epoch() > sent.committed().epoch()) {
      edits.add(new Disk.Delete(DirectoryRows.UNWITNESSED));
    }
    if (!observations.equals(sentObservations)) {
      sentObservations = observations;
      edits.add(new Disk.Put(DirectoryRows.OBSERVATIONS, observations));
    }
    if (draftPosition != sent.position()) {
      edits.add(new Disk.Put(DirectoryRows.POSITION, draftPosition));
    }
  }

  /** The oldest write has been acknowledged. Returns the answers that waited for it. */
  List<DirectoryProtocol.ForwardedReply> written() {
    Unwritten write = unwritten.removeFirst();
    written = write.contents();
    return write.answers();
  }

  /** Asks whether this leadership still holds, and returns the number of the question. */
  long confirm(Context context) {
    ask(new Table.ConfirmLeadership(leadership, ++confirmations), context);
    return confirmations;
  }

  void moveTo(List<Integer> members, long epoch, Context context) {
    ask(new Table.ChangeMembers(leadership, members, epoch), context);
  }

  static void send(DirectoryProtocol.ForwardedReply answer, Context context) {
    context.send(DirectoryProtocol.HOST.at(answer.client().node()), answer);
  }

  private static void ask(Table.Request request, Context context) {
    context.send(context.self(Table.REPLICA), request);
  }
}
