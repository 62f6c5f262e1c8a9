package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One founder's agent, whose disk a test syncs, copies and puts back. Its clock stands still. */
final class DrivenNode implements Disk {
  static final int ID = 1;

  /** All that it has sent since its start. */
  final List<Object> sent = new ArrayList<>();

  /** Changes when its folder is copied. */
  long place;

  /** For its next start. */
  MarkHistory.End earlierEnd = MarkHistory.End.STOPPED;

  private final Topology founding;
  private final List<Object> syncs = new ArrayList<>();
  private final Context context = context();
  private TreeMap<Bytes, Object> rows;
  private TreeMap<Bytes, Object> durable;
  private NodeAgent agent;
  private Object tick;
  private long start;

  DrivenNode(Topology founding) {
    this.founding = founding;
    restartOn(NodeAgent.foundingRows(founding, ID));
  }

  /** Loses what was not synced. */
  void restart() {
    restartOn(durable);
  }

  void restartOn(Map<Bytes, Object> disk) {
    rows = new TreeMap<>(disk);
    durable = new TreeMap<>(disk);
    syncs.clear();
    sent.clear();
    start++;
    var addresses = PlacementScenario.addressesOf(ID);
    agent =
        new NodeAgent(
            new NodeAgent.Setting(
                founding, place, addresses, List.of(), List.of(), List.of(), earlierEnd),
            PlacementSettings.production(60, Optional.empty()));
    agent.start(context);
  }

  Map<Bytes, Object> snapshot() {
    return new TreeMap<>(durable);
  }

  NodeAgent.Status status() {
    return agent.status();
  }

  /** Syncs nothing. */
  void receive(Object message) {
    agent.receive(message, context);
  }

  void finishSyncs() {
    durable = new TreeMap<>(rows);
    while (!syncs.isEmpty()) {
      agent.remind(syncs.removeFirst(), context);
    }
  }

  void pass(int ticks) {
    for (int passed = 0; passed < ticks; passed++) {
      agent.remind(tick, context);
      finishSyncs();
    }
  }

  <M> List<M> sent(Class<M> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Gives it the verdict and the witnesses' topology, and syncs. */
  void judge(DiskVerdict verdict, Topology witnessed) {
    receive(new Identity.Judged(verdict, Optional.of(new TopologyRecord(1, witnessed))));
    finishSyncs();
  }

  @Override
  public Object get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return rows.subMap(from, to).entrySet().stream()
        .limit(limit)
        .map(row -> new Row(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public void write(List<? extends Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Put(var key, var value) -> rows.put(key, value);
        case Delete(var key) -> rows.remove(key);
        case DeleteRange(var from, var to) -> rows.subMap(from, to).clear();
      }
    }
  }

  @Override
  public void sync(Object reminder) {
    syncs.add(reminder);
  }

  private Context context() {
    return (Context)
        Proxy.newProxyInstance(
            Context.class.getClassLoader(),
            new Class<?>[] {Context.class},
            (_, call, arguments) ->
                switch (call.getName()) {
                  case "self" ->
                      arguments == null
                          ? DirectoryProtocol.HOST.at(ID)
                          : ((Interface<?>) arguments[0]).at(ID);
                  case "disk" -> this;
                  case "incarnation" -> start;
                  case "clockMillis" -> 0L;
                  case "choose" -> 0;
                  case "isDiskHung" -> false;
                  case "create" -> ReplicaLifecycle.TENANT.at(ID, (String) arguments[1]);
                  case "send" -> sent.add(arguments[1]);
                  case "setTimer" -> {
                    tick = arguments[0];
                    yield null;
                  }
                  case "mark" -> null;
                  default -> throw new UnsupportedOperationException(call.getName());
                });
  }
}
