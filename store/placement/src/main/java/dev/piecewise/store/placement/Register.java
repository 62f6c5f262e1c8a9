package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.Placement;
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
final class Register {
  /** Beyond this, only the tasks that are under way may add writes, and they are few. */
  private static final int MOST_UNWRITTEN = 64;

  /** A write on its way, with what it will make true and what may then be said. */
  private record Unwritten(Chart chart, Eras eras, List<Post.Relay> answers) {}

  private final long reign;
  private final int mostReceipts;
  private final Deque<Unwritten> unwritten = new ArrayDeque<>();
  private final List<Disk.Change> edits = new ArrayList<>();
  private final List<Post.Relay> answers = new ArrayList<>();

  /** By serial. */
  private final TreeMap<Long, Receipt> receipts = new TreeMap<>();

  /** By id, who last asked for each change that is under way. */
  private final TreeMap<Long, Ref<Placement.Answer>> askers = new TreeMap<>();

  private Chart committed;
  private Chart draft;
  private Eras committedEras;
  private Eras draftEras;
  private long writes;
  private long confirmations;

  Register(long reign, Chart founding, List<Disk.Row> rows, PlacementSettings settings) {
    this.reign = reign;
    mostReceipts = settings.mostReceipts();
    committed = Rows.chartIn(rows, founding);
    draft = committed;
    committedEras = Rows.erasIn(rows);
    draftEras = committedEras;
    Rows.valuesIn(rows, Receipt.class).forEach(receipt -> receipts.put(receipt.serial(), receipt));
  }

  Chart committed() {
    return committed;
  }

  Chart draft() {
    return draft;
  }

  Eras committedEras() {
    return committedEras;
  }

  Eras draftEras() {
    return draftEras;
  }

  void put(Eras eras) {
    if (!eras.equals(draftEras)) {
      draftEras = eras;
      edits.add(new Disk.Put(Rows.ERAS, eras));
    }
  }

  boolean hasRoom() {
    return unwritten.size() < MOST_UNWRITTEN;
  }

  void putMember(int id, Member.Addresses addresses, Member.Role role) {
    Member.Presence presence =
        draft.member(id).map(Member::presence).orElse(Member.Presence.STEADY);
    put(new Member(id, draft.epoch() + 1, addresses, role, presence));
  }

  void putPresence(Member member, Member.Presence presence) {
    put(new Member(member.id(), draft.epoch() + 1, member.addresses(), member.role(), presence));
  }

  private void put(Member member) {
    put(new Chart(member.epoch(), List.of(member), List.of()));
  }

  /** Shards may have obeyed orders that this chart has lost, and ignore any with a lower epoch. */
  void skipEpochs() {
    long epoch = draft.epoch() + Chart.EPOCHS_SKIPPED;
    Member any = draft.members().getFirst();
    put(new Member(any.id(), epoch, any.addresses(), any.role(), any.presence()));
  }

  /** Whether there has been a recovery, so that the chart may lack splits that were made. */
  boolean mayHaveLostSplits() {
    return draft.isRecovered() || draftEras.eras().stream().anyMatch(Eras.Era::forced);
  }

  /** Stamps the group with the next epoch. */
  void put(Group group) {
    long epoch = draft.epoch() + 1;
    put(new Chart(epoch, List.of(), List.of(group.inEpoch(epoch))));
  }

  /** Takes a later chart, in which open requests may have ended. Their clients will ask anew. */
  void restore(Chart later) {
    put(later);
    open().forEach(this::forget);
    askers.clear();
  }

  private void put(Chart change) {
    draft = draft.with(change);
    edits.addAll(Rows.of(change));
  }

  /** Answers a request that has been taken before, now or when it ends. False if it is new. */
  boolean repeat(Placement.Ask ask) {
    Optional<Receipt> known =
        receipts.values().stream().filter(receipt -> receipt.id() == ask.id()).findFirst();
    known.ifPresent(
        receipt -> {
          askers.put(ask.id(), ask.client());
          answerIfEnded(receipt);
        });
    return known.isPresent();
  }

  boolean hasRoomForReceipt() {
    return open().size() < mostReceipts;
  }

  /** Takes a new request, which has ended or else waits for a group's task or for a drain. */
  void file(Placement.Ask ask, Optional<Integer> group, Optional<Outcome> outcome) {
    long serial = receipts.isEmpty() ? 0 : receipts.lastKey() + 1;
    if (receipts.size() >= mostReceipts) {
      forget(
          receipts.values().stream()
              .filter(it -> it.outcome().isPresent())
              .findFirst()
              .orElseThrow());
    }
    askers.put(ask.id(), ask.client());
    put(new Receipt(serial, ask.id(), ask.change(), group, outcome));
  }

  /** The requests that have not ended. */
  List<Receipt> open() {
    return receipts.values().stream().filter(receipt -> receipt.outcome().isEmpty()).toList();
  }

  /** The changes that are remembered and were not refused, oldest first. */
  List<Change> granted() {
    return receipts.values().stream()
        .filter(receipt -> !(receipt.outcome().orElse(null) instanceof Outcome.Refused))
        .map(Receipt::change)
        .toList();
  }

  void end(Receipt open, Outcome outcome) {
    put(new Receipt(open.serial(), open.id(), open.change(), open.group(), Optional.of(outcome)));
  }

  private void put(Receipt receipt) {
    receipts.put(receipt.serial(), receipt);
    edits.add(new Disk.Put(Rows.keyOf(receipt), receipt));
    answerIfEnded(receipt);
  }

  private void forget(Receipt receipt) {
    receipts.remove(receipt.serial());
    edits.add(new Disk.Delete(Rows.keyOf(receipt)));
  }

  private void answerIfEnded(Receipt receipt) {
    if (receipt.outcome().isPresent() && askers.containsKey(receipt.id())) {
      var answer = new Placement.Answer(receipt.id(), receipt.outcome().get());
      answers.add(new Post.Relay(askers.remove(receipt.id()), answer));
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
  List<Post.Relay> written() {
    Unwritten write = unwritten.removeFirst();
    committed = write.chart();
    committedEras = write.eras();
    return write.answers();
  }

  /** Asks whether this reign still holds, and returns the number of the question. */
  long confirm(Context context) {
    ask(new Table.Confirm(reign, ++confirmations), context);
    return confirmations;
  }

  void moveTo(List<Integer> members, long epoch, Context context) {
    ask(new Table.ChangeMembers(reign, members, epoch), context);
  }

  static void send(Post.Relay answer, Context context) {
    context.send(Post.HOST.at(answer.client().node()), answer);
  }

  private static void ask(Table.Request request, Context context) {
    context.send(context.self(Table.REPLICA), request);
  }
}
