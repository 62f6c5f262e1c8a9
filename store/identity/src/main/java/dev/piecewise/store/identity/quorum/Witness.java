package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquire;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquired;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Get;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Held;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspect;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Load;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Look;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Looked;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Put;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Raise;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Raised;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Refusal;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renew;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renewed;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Reply;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Request;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Vacancy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One witness: a passive store of epochs, marks, the generation and the topology, which is on no
 * node's disk. It elects no leader and dials nobody. Its clients count a majority.
 *
 * <p>Only the time of each node's last renewal is not stored. So after a start, and after a load,
 * the witness takes every node to have just renewed.
 */
public final class Witness implements Machine<WitnessLink.Incoming> {
  public static final Bytes NAME = Bytes.of("name");
  public static final Bytes HEADER = Bytes.of("header");
  private static final Bytes TOPOLOGY = Bytes.of("topology");
  private static final String ROW = "row/";
  private static final Bytes AFTER_ROWS = Bytes.of("row0");

  /** The renewals of a thousand nodes for a lease's time, after which they are of no use. */
  private static final int MOST_HELD_ANSWERS = 10_000;

  /** Stored. */
  public record Header(Founding founding, WitnessSet set, long generation) {}

  /** Stored. */
  public record Row(int node, NodeRow row) {}

  private record Silent(int node) {}

  private enum Reminder {
    SILENT_SINCE_START,
    SYNC,
    SYNCED
  }

  private record HeldAnswer(Ref<Answer> connection, Answer answer) {}

  private long name;

  /** Null while the witness is empty. */
  private Header header;

  private Optional<PlacedTopology> topology = Optional.empty();
  private final TreeMap<Integer, NodeRow> rows = new TreeMap<>();

  /** The nodes that have lately renewed, with the generations of each one's last renewal. */
  private final TreeMap<Integer, List<Long>> heard = new TreeMap<>();

  private boolean isStarting;

  private boolean hasUnsyncedWrites;
  private boolean isSyncing;
  private final List<HeldAnswer> awaitingThisSync = new ArrayList<>();
  private final List<HeldAnswer> awaitingNextSync = new ArrayList<>();

  public static Blueprint blueprint() {
    return new Blueprint(List.of(WitnessLink.WITNESS), _ -> new Witness());
  }

  @Override
  public void start(Context context) {
    Disk disk = context.disk();
    if (disk.get(NAME) instanceof Long stored) {
      name = stored;
    } else {
      name = context.incarnation();
      write(List.of(new Disk.Put(NAME, name)), context);
    }
    header = (Header) disk.get(HEADER);
    topology = Optional.ofNullable((PlacedTopology) disk.get(TOPOLOGY));
    for (Disk.Row stored : disk.scan(Bytes.of(ROW), AFTER_ROWS, Integer.MAX_VALUE)) {
      Row row = (Row) stored.value();
      rows.put(row.node(), row.row());
    }
    if (header != null) {
      assumeAllHaveRenewed(context);
    }
  }

  private void assumeAllHaveRenewed(Context context) {
    isStarting = true;
    context.setTimer(Reminder.SILENT_SINCE_START, LeaseTimes.SILENCE);
  }

  @Override
  public void receive(WitnessLink.Incoming incoming, Context context) {
    Call call = incoming.call();
    boolean isOwn = header != null && header.founding().id().equals(call.founding());
    if (isOwn && isNextVersion(call.set())) {
      context.mark("witness adopts a set");
      store(new Header(header.founding(), call.set(), header.generation()), context);
    }
    Reply reply = refusalOf(call, isOwn).orElseGet(() -> carryOut(call.request(), context));
    Answer answer =
        isOwn
            ? new Answer(call.caller(), name, header.set(), header.generation(), reply)
            : new Answer(call.caller(), name, WitnessSet.NONE, 0, reply);
    if (awaitingThisSync.size() + awaitingNextSync.size() >= MOST_HELD_ANSWERS) {
      context.mark("answer dropped while the disk hangs");
    } else if (hasUnsyncedWrites) {
      awaitingNextSync.add(new HeldAnswer(incoming.connection(), answer));
    } else if (isSyncing) {
      awaitingThisSync.add(new HeldAnswer(incoming.connection(), answer));
    } else {
      context.send(incoming.connection(), answer);
    }
  }

  /** Of two rival sets it keeps the first, and a new era comes only with a {@link Load}. */
  private boolean isNextVersion(WitnessSet set) {
    return set.era() == header.set().era() && set.isNewerThan(header.set()) && set.has(name);
  }

  private Optional<Reply> refusalOf(Call call, boolean isOwn) {
    if (call.request() instanceof Inspect || call.request() instanceof Load) {
      return Optional.empty();
    } else if (!isOwn) {
      return Optional.of(header == null ? Refusal.EMPTY : Refusal.OTHER_FOUNDING);
    }
    return call.set().equals(header.set()) ? Optional.empty() : Optional.of(Refusal.OTHER_SET);
  }

  private Reply carryOut(Request request, Context context) {
    return switch (request) {
      case Look look -> new Looked(vacancy(look), row(look.node()));
      case Acquire acquire -> acquire(acquire, context);
      case Renew renew -> renew(renew, context);
      case Get(long round) -> new Held(round, topology);
      case Put put -> put(put, context);
      case Raise(long generation) -> {
        if (generation > header.generation()) {
          store(new Header(header.founding(), header.set(), generation), context);
        }
        yield new Raised(
            isStarting || !heard.values().stream().allMatch(it -> it.contains(generation)));
      }
      case Inspect() -> inspected();
      case Load(Table table) -> load(table, context);
    };
  }

  private Vacancy vacancy(Look look) {
    if (isElsewhere(look)) {
      return Vacancy.ELSEWHERE;
    }
    return isFree(look.node(), look.ended()) ? Vacancy.FREE : Vacancy.HELD;
  }

  /** A node at its last address, or one that has moved among others that have not, is at home. */
  private boolean isElsewhere(Look look) {
    int balance = 0;
    for (var described : new TreeMap<>(look.addresses()).entrySet()) {
      String last = row(described.getKey()).address();
      if (last.equals(described.getValue()) && described.getKey() == look.node()) {
        return false;
      } else if (!last.isEmpty()) {
        balance += last.equals(described.getValue()) ? -1 : 1;
      }
    }
    return balance > 0;
  }

  /** The witnesses of an earlier era may have granted leases of which this row knows nothing. */
  private boolean isFree(int node, Epoch ended) {
    boolean hasEnded = ended.era() == header.set().era() && !row(node).ran().isAfter(ended);
    return hasEnded || (!isStarting && !heard.containsKey(node));
  }

  private Acquired acquire(Acquire acquire, Context context) {
    int node = acquire.node();
    boolean isGranted = mayRun(node, acquire.epoch()) && isFree(node, acquire.ended());
    if (isGranted) {
      store(node, row(node).promising(acquire.epoch()), context);
    }
    return new Acquired(acquire.epoch(), isGranted, row(node));
  }

  private Renewed renew(Renew renew, Context context) {
    int node = renew.node();
    boolean isOfItsGeneration =
        header.generation() <= renew.generations().getFirst()
            || renew.generations().contains(header.generation());
    boolean isGranted = mayRun(node, renew.epoch()) && isOfItsGeneration;
    if (isGranted) {
      store(
          node,
          row(node).max(NodeRow.renewed(renew.epoch(), renew.mark(), renew.address())),
          context);
      heard.put(node, renew.generations());
      context.setTimer(new Silent(node), LeaseTimes.SILENCE);
    }
    return new Renewed(renew.epoch(), renew.sent(), isGranted, row(node));
  }

  private boolean mayRun(int node, Epoch epoch) {
    return epoch.era() == header.set().era() && !row(node).promised().isAfter(epoch);
  }

  private Held put(Put put, Context context) {
    PlacedTopology offered = put.topology();
    boolean isLater =
        topology.isEmpty()
            || (offered.isAfter(topology.get())
                && (put.isCopy() || !offered.hasPositionOf(topology.get())));
    if (isLater && (put.isCopy() || offered.generation() >= header.generation())) {
      topology = Optional.of(offered);
      write(List.of(new Disk.Put(TOPOLOGY, offered)), context);
    }
    return new Held(put.round(), topology);
  }

  private Inspected load(Table offered, Context context) {
    boolean isLoadable =
        header == null
            || (header.founding().id().equals(offered.founding().id())
                && header.set().era() < offered.set().era());
    if (isLoadable && offered.set().has(name)) {
      Table table = table().map(offered::max).orElse(offered);
      header = new Header(table.founding(), table.set(), table.generation());
      topology = table.topology();
      rows.putAll(new TreeMap<>(table.rows()));
      var changes = new ArrayList<>(List.of(new Disk.Put(HEADER, header)));
      topology.ifPresent(placed -> changes.add(new Disk.Put(TOPOLOGY, placed)));
      rows.keySet().forEach(node -> changes.add(rowOnDisk(node)));
      write(changes, context);
      assumeAllHaveRenewed(context);
    }
    return inspected();
  }

  private Inspected inspected() {
    return new Inspected(table(), heard, isStarting);
  }

  /** All that it holds, synced or not. Empty if it has not been loaded. */
  public Optional<Table> table() {
    return Optional.ofNullable(header)
        .map(it -> new Table(it.founding(), it.set(), it.generation(), topology, rows));
  }

  private NodeRow row(int node) {
    return rows.getOrDefault(node, NodeRow.NONE);
  }

  private void store(Header changed, Context context) {
    header = changed;
    write(List.of(new Disk.Put(HEADER, header)), context);
  }

  private void store(int node, NodeRow row, Context context) {
    if (!row.equals(rows.put(node, row))) {
      write(List.of(rowOnDisk(node)), context);
    }
  }

  public static Bytes keyOf(int node) {
    return Bytes.of(ROW + node);
  }

  private Disk.Put rowOnDisk(int node) {
    return new Disk.Put(keyOf(node), new Row(node, row(node)));
  }

  private void write(List<Disk.Put> changes, Context context) {
    context.disk().write(changes);
    if (!hasUnsyncedWrites && !isSyncing) {
      context.soon(Reminder.SYNC);
    }
    hasUnsyncedWrites = true;
  }

  @Override
  public void remind(Object reminder, Context context) {
    switch (reminder) {
      case Silent(int node) -> heard.remove(node);
      case Reminder.SILENT_SINCE_START -> isStarting = false;
      case Reminder.SYNC -> syncGroup(context);
      case Reminder.SYNCED -> {
        awaitingThisSync.forEach(held -> context.send(held.connection(), held.answer()));
        awaitingThisSync.clear();
        isSyncing = false;
        if (hasUnsyncedWrites) {
          syncGroup(context);
        }
      }
      default -> Machine.super.remind(reminder, context);
    }
  }

  private void syncGroup(Context context) {
    hasUnsyncedWrites = false;
    isSyncing = true;
    awaitingThisSync.addAll(awaitingNextSync);
    awaitingNextSync.clear();
    context.disk().sync(Reminder.SYNCED);
  }
}
