package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Loads a whole set of witnesses with its first table: at a founding, from release 0.2.0's folder,
 * or in a new era with what the nodes report.
 *
 * <p>All must answer. The table is offered to the first by name, which keeps the first that it
 * gets, and that one is then loaded into the others. So of several founders all go on with one's.
 */
public final class Establishment extends Procedure {
  private enum Kind {
    FOUNDING,
    IMPORT,
    RESET,
    RECOVERY
  }

  private enum Step {
    INSPECTING,
    LOADING_FIRST,
    LOADING_ALL
  }

  private final Kind kind;
  private final List<String> addresses;
  private final List<String> formerAddresses;

  /** Those whose own word is in the table. */
  private final List<Integer> reporters;

  private Table table;
  private Step step = Step.INSPECTING;

  private Establishment(
      Kind kind,
      List<String> addresses,
      List<String> formerAddresses,
      List<Integer> reporters,
      Table table) {
    this.kind = kind;
    this.addresses = List.copyOf(addresses);
    this.formerAddresses = List.copyOf(formerAddresses);
    this.reporters = reporters;
    this.table = table;
  }

  /** If the witnesses have a founding already, or another founder's wins, it ends with that. */
  public static Establishment found(List<String> addresses, Founding founding) {
    return new Establishment(Kind.FOUNDING, addresses, List.of(), List.of(), Table.empty(founding));
  }

  /** Changes nothing in witnesses that have this founding already. */
  public static Establishment importing(
      List<String> addresses,
      Founding founding,
      long generation,
      Optional<TopologyRecord> topology,
      Map<Integer, List<DiskMark>> marks) {
    var rows = new TreeMap<Integer, NodeRow>();
    new TreeMap<>(marks)
        .forEach(
            (node, own) ->
                rows.put(node, new NodeRow(Epoch.NONE, Epoch.NONE, Mark.NONE, 0, "", own)));
    Optional<PlacedTopology> placed = topology.map(it -> new PlacedTopology(generation, it));
    var table = new Table(founding, WitnessSet.NONE, generation, placed, rows);
    return new Establishment(Kind.IMPORT, addresses, List.of(), List.of(), table);
  }

  /**
   * Begins a new era, on the operator's word that no quorum of the former witnesses runs outside
   * the new set. It also takes what any of those still has.
   */
  public static Establishment reset(
      List<String> addresses,
      List<String> formerAddresses,
      Founding founding,
      List<NodeReport> reports) {
    return ofReports(Kind.RESET, addresses, formerAddresses, founding, reports);
  }

  /**
   * Begins a new era, perhaps for a copy of a cluster, and so leaves the former witnesses alone. It
   * vouches for no disk: even a process that has never restarted may have been replaced.
   */
  public static Establishment forRecovery(
      List<String> addresses, Founding founding, List<NodeReport> reports) {
    return ofReports(Kind.RECOVERY, addresses, List.of(), founding, reports);
  }

  private static Establishment ofReports(
      Kind kind,
      List<String> addresses,
      List<String> formerAddresses,
      Founding founding,
      List<NodeReport> reports) {
    Table table = Table.empty(founding);
    for (NodeReport report : reports) {
      Optional<PlacedTopology> placed =
          report.topology().map(record -> new PlacedTopology(report.generation(), record));
      Map<Integer, NodeRow> row = Map.of(report.node(), report.row());
      table = table.max(new Table(founding, report.set(), report.generation(), placed, row));
    }
    List<Integer> reporters =
        reports.stream()
            .filter(report -> kind == Kind.RESET && report.vouchesForItsDisk())
            .map(NodeReport::node)
            .toList();
    return new Establishment(kind, addresses, formerAddresses, reporters, table);
  }

  @Override
  public void start(Context context) {
    inspect(Stream.concat(addresses.stream(), formerAddresses.stream()).toList(), context);
  }

  @Override
  void next(Context context) {
    switch (step) {
      case INSPECTING -> begin(context);
      case LOADING_FIRST -> {
        Optional<Table> winner = tables().findFirst().filter(this::mayGoOnWith);
        if (winner.isPresent()) {
          loadAll(winner.get(), context);
        } else {
          fail("the first witness has not taken the table: " + describeLoaded(), context);
        }
      }
      case LOADING_ALL -> {
        if (seenUnder(table.set()).size() >= table.set().majority()) {
          finish(new Done(agreedTable().orElseThrow()), context);
        } else {
          fail("no majority of the witnesses has taken the table: " + describe(addresses), context);
        }
      }
    }
  }

  private String describeLoaded() {
    return describe(table.set().addresses().subList(0, 1));
  }

  private boolean mayGoOnWith(Table winner) {
    return switch (kind) {
      case FOUNDING -> true;
      case IMPORT -> isOwn(winner);
      case RESET, RECOVERY -> winner.set().equals(table.set());
    };
  }

  private boolean isOwn(Table other) {
    return other.founding().id().equals(table.founding().id());
  }

  private void begin(Context context) {
    List<Seen> members = seen().stream().filter(it -> addresses.contains(it.address())).toList();
    List<Table> loaded = members.stream().flatMap(it -> it.table().stream()).toList();
    boolean beginsEra = kind == Kind.RESET || kind == Kind.RECOVERY;
    if (loaded.stream().map(it -> it.founding().id()).distinct().count() > 1
        || (kind != Kind.FOUNDING && !loaded.stream().allMatch(this::isOwn))) {
      fail("a witness belongs to another cluster: " + describe(addresses), context);
    } else if (!beginsEra && !loaded.isEmpty()) {
      complete(agreedTable().orElse(loaded.getFirst()), context);
    } else if (members.size() < addresses.size()) {
      fail("every witness must answer: " + describe(addresses), context);
    } else if (members.stream().map(Seen::name).distinct().count() != addresses.size()
        || (addresses.size() != 1 && addresses.size() != 3)) {
      fail("a cluster needs three different witnesses, or one: " + addresses, context);
    } else if (kind == Kind.RECOVERY && !loaded.stream().allMatch(this::isUnusedByOthers)) {
      fail("a recovery needs empty witnesses: " + describe(addresses), context);
    } else if (kind == Kind.RESET && members.stream().anyMatch(this::knowsAnOriginal)) {
      fail(
          "a listed witness knows the same nodes at other addresses, so this may be a copy of"
              + " their cluster. A copy needs empty witnesses, and recover --witness. If the nodes"
              + " have only moved, list an empty witness in its place",
          context);
    } else {
      offer(members, beginsEra, context);
    }
  }

  /** Whether a node that has reported last ran at another address, however long ago. */
  private boolean knowsAnOriginal(Seen witness) {
    return witness.table().stream()
        .anyMatch(
            known ->
                table.rows().keySet().stream()
                    .anyMatch(node -> known.row(node).isAtAnotherAddressThan(table.row(node))));
  }

  /** As an interrupted run leaves a witness. One of the cluster that was copied is of its era. */
  private boolean isUnusedByOthers(Table other) {
    return other.set().era() > table.set().era()
        && other.rows().values().stream().noneMatch(row -> row.ran().era() == other.set().era());
  }

  /** A member that is still empty has never answered, so any table of the first set will do. */
  private void complete(Table loaded, Context context) {
    boolean hasEmptyMember =
        seen().stream().anyMatch(it -> it.table().isEmpty() && loaded.set().has(it.name()));
    if (hasEmptyMember && loaded.set().version() == 1) {
      loadAll(loaded, context);
    } else if (agreedTable().isPresent()) {
      finish(new Done(loaded), context);
    } else {
      fail("no majority of the witnesses answers: " + describe(addresses), context);
    }
  }

  private void offer(List<Seen> members, boolean beginsEra, Context context) {
    long era = 0;
    if (beginsEra) {
      table = tables().filter(this::isOwn).reduce(table, Table::max);
      // The clock only puts this era after one of which nobody here has heard.
      era = Math.max(table.set().era() + 1, context.clockMillis());
      var rows = new TreeMap<>(table.rows());
      for (int node : reporters) {
        rows.put(node, table.row(node).knownIn(era));
      }
      table = new Table(table.founding(), table.set(), table.generation(), table.topology(), rows);
    }
    var named = members.stream().map(it -> new WitnessSet.Member(it.name(), it.address())).toList();
    table = table.under(new WitnessSet(era, 1, named));
    step = Step.LOADING_FIRST;
    load(table.set().addresses().subList(0, 1), table, context);
  }

  private void loadAll(Table winner, Context context) {
    table = winner;
    step = Step.LOADING_ALL;
    if (winner.set().version() == 1) {
      load(addresses, winner, context);
    } else {
      inspect(addresses, context);
    }
  }
}
