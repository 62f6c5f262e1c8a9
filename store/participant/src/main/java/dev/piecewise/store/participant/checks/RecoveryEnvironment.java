package dev.piecewise.store.participant.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TableModel;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.OrphanResolver;
import dev.piecewise.store.participant.Reconciler;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * All that surrounds the participants in a forced recovery: their tables, each of which may go back
 * once to any earlier state or to empty; a directory that orders splits; the hosts, which give a
 * participant the topology before its table can lead again; and an operator with a real {@link
 * Reconciler}. They are one model because the loss strikes them all at once.
 */
final class RecoveryEnvironment implements SharedModel<Object> {
  static final int OPERATORS_NODE = 98;

  /** When the tables may go back. A random run would otherwise do it before anything happened. */
  enum Loss {
    NEVER,
    AFTER_VOTES_ARE_FORGOTTEN,
    /** While a shard holds an attempt. The operator then lists an id. */
    WITH_A_LISTED_ID,
    /** The tables are from before version 3. The operator raises a fence, and a split follows. */
    WITH_A_FENCE,
    DURING_A_SPLIT,
    AFTER_THE_SPLITS,
    /** The topology goes back too, to before the splits, and the children are gone with it. */
    WITH_THE_TOPOLOGY
  }

  private record Split(long epoch, int at, ShardMap.Owner child) {}

  private final ShardMap founding;
  private final List<ShardMap.Owner> children;
  private final Loss loss;
  private final SortedMap<Integer, TableModel> tables = new TreeMap<>();
  private final SortedMap<Integer, List<TableContents>> histories = new TreeMap<>();
  private final List<Integer> plannedSplits;

  /** The shards whose hosts have a topology that their participants have not been sent. */
  private final SortedSet<Integer> uninformed = new TreeSet<>();

  /** Those of them that have restarted since. */
  private final SortedSet<Integer> restarted = new TreeSet<>();

  /** The children that were lost with the topology, until a split founds them again. */
  private final SortedSet<Integer> erased = new TreeSet<>();

  /** What is left of each table that has lost writes, until it is restarted from that. */
  private final SortedMap<Integer, TableContents> surviving = new TreeMap<>();

  /** The ids that the operator has yet to see marked as uncertain, and those that were. */
  private final List<Bytes> listed;

  private final SortedSet<Bytes> marked = new TreeSet<>();

  private ShardMap topology;
  private long epoch;

  /** Null unless a split is under way. */
  private Split split;

  private boolean lost;
  private final Reconciler reconciler = new Reconciler();
  private final FenceOperator fence = new FenceOperator();

  /** Whether the operator's command is running. */
  private boolean reconciling;

  RecoveryEnvironment(
      ShardMap founding,
      Map<Integer, TableContents> opening,
      List<ShardMap.Owner> children,
      List<Integer> cuts,
      Loss loss,
      List<Bytes> listed) {
    this.listed = new ArrayList<>(listed);
    this.founding = founding;
    this.children = children;
    this.loss = loss;
    topology = founding;
    plannedSplits = new ArrayList<>(cuts);
    for (var shard : Stream.concat(founding.owners().stream(), children.stream()).toList()) {
      TableContents tableContents = opening.getOrDefault(shard.shard(), TableContents.EMPTY);
      tables.put(shard.shard(), new TableModel(shard.name(), shard.nodes(), tableContents));
      histories.put(shard.shard(), new ArrayList<>(List.of(TableContents.EMPTY)));
    }
  }

  ShardMap topology() {
    return topology;
  }

  boolean hasLostData() {
    return lost;
  }

  boolean isAtRest() {
    return !reconciling && listed.isEmpty() && split == null && uninformed.isEmpty();
  }

  boolean markedIdsStayUncertain() {
    return marked.stream().allMatch(this::isUncertain);
  }

  boolean guessedIdsAreUncertain() {
    return progress().decisions().stream()
        .filter(decision -> decision.basis() == OrphanResolver.Basis.GUESS)
        .flatMap(decision -> decision.id().stream())
        .allMatch(this::isUncertain);
  }

  private boolean isUncertain(Bytes id) {
    return rowsOf(topology.ownerOf(Slots.of(id)).shard()).stream()
        .anyMatch(
            row ->
                row.key().equals(RowKeys.id(id))
                    && ((ShardRow.OutcomeRecord) row.value()).outcome().isUncertain());
  }

  Reconciler.Progress progress() {
    return reconciler.progress();
  }

  List<Disk.Row> rowsOf(int shard) {
    return tables.get(shard).committed().rows();
  }

  <T> Stream<T> valuesOf(int shard, Class<T> type) {
    return CommittedYes.resolve(rowsOf(shard)).stream()
        .map(Disk.Row::value)
        .filter(type::isInstance)
        .map(type::cast);
  }

  /** The values in the tables of all the topology's shards. */
  <T> Stream<T> values(Class<T> type) {
    return topology.owners().stream().flatMap(owner -> valuesOf(owner.shard(), type));
  }

  long forgottenBelow() {
    return values(ShardRow.Watermarks.class).mapToLong(it -> it.forgottenBelow()).max().orElse(0);
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Table.Request request -> {
        int shard = Integer.parseInt(context.self().name());
        TableContents now = tables.get(shard).committed();
        if (!lost && loss != Loss.NEVER && !histories.get(shard).getLast().equals(now)) {
          histories.get(shard).add(now);
        }
        tables.get(shard).receive(request, context);
      }
      case Shard.Voted answer -> fence.hear(answer);
      case Reconciliation.Input input -> reconciler.receive(input, context);
      case Resharding.SplitDone done when split != null && split.epoch() == done.epoch() -> {
        int last = topology.rangeOf(split.at()).last();
        topology = topology.with(new ShardMap.Range(split.at(), last, split.child(), epoch));
        uninformed.addAll(tables.keySet());
        split = null;
      }
      case Resharding.SplitCancelled off when split != null && split.epoch() == off.epoch() ->
          split = null;
      default -> {}
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    tables.forEach(
        (shard, table) -> {
          if (table.nodes().contains(node)) {
            table.crashed(node, crash);
            uninformed.add(shard);
            restarted.add(shard);
          }
        });
  }

  @Override
  public void offer(Actions actions) {
    tables.forEach(
        (shard, table) -> {
          if (uninformed.contains(shard)) {
            actions.will("send shard " + shard + " the topology", step -> inform(shard, step));
          }
          if (surviving.containsKey(shard)) {
            actions.will("force shard " + shard, step -> force(shard, step));
          } else if (!restarted.contains(shard) && !erased.contains(shard)) {
            table.offer(actions);
          }
        });
    if (split != null) {
      actions.will("order the split", this::orderSplit);
    } else if (!plannedSplits.isEmpty() && (loss == Loss.WITH_A_FENCE ? fence.isRaised() : !lost)) {
      actions.may("begin a split", _ -> beginSplit(plannedSplits.removeFirst()));
    }

    if (!lost && mayLoseData()) {
      actions.may("lose data", this::loseData);
    }
    if (lost && !listed.isEmpty()) {
      actions.will("mark an id as uncertain", this::markUncertain);
    }
    if (lost && surviving.isEmpty() && loss == Loss.WITH_A_FENCE) {
      fence.offer(actions, this);
    }
    if (surviving.isEmpty()) {
      offerOperator(actions);
    }
  }

  private void offerOperator(Actions actions) {
    if (reconciling) {
      actions.will("poll the reconciler", this::poll);
    } else if (loss == Loss.NEVER) {
      actions.may("run recover", _ -> reconciling = true);
    } else if (lost && values(ShardRow.Prepared.class).anyMatch(this::isForgotten)) {
      // A message from before the loss may let a shard forget more after the command has ended.
      actions.will("run recover again", _ -> reconciling = true);
    }
  }

  private boolean isForgotten(ShardRow.Prepared prepared) {
    return prepared.attempt().stamp() < forgottenBelow();
  }

  private boolean mayLoseData() {
    return switch (loss) {
      case NEVER -> false;
      case AFTER_VOTES_ARE_FORGOTTEN -> forgottenBelow() > 0;
      case WITH_A_LISTED_ID -> values(ShardRow.Prepared.class).findAny().isPresent();
      case WITH_A_FENCE -> values(ShardRow.OutcomeRecord.class).count() > 1;
      case DURING_A_SPLIT -> split != null && chunksTakenBy(split.child()) > 0;
      case AFTER_THE_SPLITS, WITH_THE_TOPOLOGY -> split == null && plannedSplits.isEmpty();
    };
  }

  private long chunksTakenBy(ShardMap.Owner child) {
    return valuesOf(child.shard(), ShardRow.LastReceivedChunk.class)
        .mapToLong(lastReceivedChunk -> lastReceivedChunk.taken().chunk())
        .sum();
  }

  private void loseData(ModelContext step) {
    lost = true;
    reconciling = true;
    if (loss == Loss.WITH_THE_TOPOLOGY) {
      topology = founding;
    }
    tables.forEach(
        (shard, table) -> {
          boolean gone = loss == Loss.WITH_THE_TOPOLOGY && founding.rangesOf(shard).isEmpty();
          if (gone) {
            erased.add(shard);
          }
          if (gone || step.chooseBoolean()) {
            List<TableContents> history = histories.get(shard);
            surviving.put(shard, history.get(gone ? 0 : step.choose(history.size())));
          }
        });
    histories.clear();
  }

  /** As the command does: before and after the shards are forced, until a table shows it. */
  private void markUncertain(ModelContext step) {
    Bytes id = listed.getFirst();
    if (surviving.isEmpty() && isUncertain(id)) {
      marked.add(listed.removeFirst());
      return;
    }
    ShardMap.Owner owner = topology.ownerOf(Slots.of(id));
    var order = new Reconciliation.MarkUncertain(List.of(id));
    Context operator = step.at(Reconciliation.RECONCILER.at(OPERATORS_NODE));
    owner.nodes().forEach(node -> operator.send(Reconciliation.at(node, owner.shard()), order));
  }

  private void force(int shard, ModelContext step) {
    tables.get(shard).rollBack(surviving.remove(shard), step);
    inform(shard, step);
  }

  private void inform(int shard, ModelContext step) {
    uninformed.remove(shard);
    restarted.remove(shard);
    for (int node : tables.get(shard).nodes()) {
      step.at(Table.REPLICA.at(node, tables.get(shard).name()))
          .send(Resharding.at(node, shard), new Resharding.ShardMapUpdate(topology));
    }
  }

  private void beginSplit(int at) {
    children.stream()
        .filter(child -> topology.rangesOf(child.shard()).isEmpty())
        .findFirst()
        .ifPresent(
            child -> {
              erased.remove(child.shard());
              split = new Split(++epoch, at, child);
            });
  }

  private void orderSplit(ModelContext step) {
    Ref<Resharding.Report> self = Resharding.DIRECTOR.at(OPERATORS_NODE);
    ShardMap.Owner parent = topology.ownerOf(split.at());
    var order = new Resharding.Split(split.epoch(), split.at(), split.child(), self);
    parent.nodes().forEach(node -> step.at(self).send(Resharding.at(node, parent.shard()), order));
  }

  /** As the command does: it also orders unrecorded splits, and waits for those under way. */
  private void poll(ModelContext step) {
    var self = Reconciliation.RECONCILER.at(OPERATORS_NODE);
    reconciler.receive(new Reconciliation.Poll(topology), step.at(self));
    Reconciler.Progress progress = reconciler.progress();
    if (split == null) {
      reconciling = !progress.done();
      progress.unrecordedSplits().stream().findFirst().ifPresent(it -> beginSplit(it.at()));
    }
  }
}
