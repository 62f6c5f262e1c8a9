package dev.piecewise.simulator;

import dev.piecewise.checker.Event;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.NodeObserver;
import dev.piecewise.runtime.RoundTimer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One life of a node: its machines, on one loop. In a turn the loop runs every handler that is
 * ready. When the core has paid for them, it asks for one sync and writes once to each peer.
 */
public final class NodeProcess {
  public final SimulatedNode node;

  final Simulation simulation;
  final Hardware.Cores cores;
  final PeerLinks links;
  final DiskSyncs syncs;
  NodeObserver observer = new NodeObserver() {};
  Predicate<Object> broadcasts = _ -> false;

  private final Map<Interface<?>, MachineBinding> bindings = new HashMap<>();
  private final Map<Ref<?>, SimulatedMachine> machines = new HashMap<>();
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Runnable> soon = new ArrayDeque<>();
  private final List<Runnable> atEndOfTurn = new ArrayList<>();
  private final RoundTimer roundTimer;
  private BooleanSupplier lease = () -> true;
  private Predicate<Object> restriction = _ -> true;
  private boolean hasTurnUnderWay;
  private double turnMicros;
  private int peerMessages;
  private long nextFixedRoundMicros;

  NodeProcess(SimulatedNode node) {
    this.node = node;
    simulation = node.simulation;
    cores = simulation.hardware.cores();
    links = new PeerLinks(this);
    syncs = new DiskSyncs(this);
    long now = simulation.nowMicros();
    roundTimer =
        RoundTimer.onOneProcessor(
            () -> node.processor.load(simulation.nowMicros()),
            1000 * now,
            node.random.nextInt(1 << 30));
    nextFixedRoundMicros = now + node.random.nextLong(simulation.hardware.roundMicros() + 1);
  }

  public void bind(List<MachineBinding> all) {
    all.forEach(binding -> bindings.put(binding.faces().getFirst(), binding));
    all.forEach(binding -> binding.faces().forEach(face -> bindings.putIfAbsent(face, binding)));
  }

  /** Takes what machines tell their node's monitoring. */
  public void observeWith(NodeObserver nodeObserver) {
    observer = nodeObserver;
  }

  /** While this is false, no message, ping or pong leaves for a peer. Messages still arrive. */
  public void sendOnlyWhile(BooleanSupplier isLeaseHeld) {
    lease = isLeaseHeld;
  }

  public boolean hasLease() {
    return lease.getAsBoolean();
  }

  /** Names the messages that are paced in a large cluster. */
  public void pace(Predicate<Object> isBroadcast) {
    broadcasts = isBroadcast;
  }

  /** Drops each message to a peer that does not meet the condition when it is sent. */
  public void restrict(Predicate<Object> condition) {
    restriction = condition;
  }

  /**
   * Sends a packet outside the peers' links, and so whether or not it has a lease. If that arrives,
   * the action runs in a turn of the other process.
   */
  public void dial(SimulatedNode other, Consumer<NodeProcess> action) {
    links.transmit(other.id, cores.packet, peer -> peer.post(() -> action.accept(peer)));
  }

  /** Creates the machine that is bound to an address, unless it runs. */
  public void create(Ref<?> address) {
    if (!machines.containsKey(address)) {
      MachineBinding binding = bindings.get(address.face());
      attach(
          binding.factory().apply(address.as(binding.faces().getFirst())),
          binding.faces(),
          address.name());
    }
  }

  /** Runs a machine that has no binding, and so no disk. */
  public void attach(Machine<?> machine, List<Interface<?>> faces, String name) {
    var added = new SimulatedMachine(this, machine, faces, name);
    faces.forEach(face -> machines.put(face.at(node.id, name), added));
    simulation.show(new Event.Created(added.self()));
    post(added::start);
  }

  void remove(SimulatedMachine machine, List<Interface<?>> faces) {
    faces.forEach(face -> machines.remove(machine.self(face), machine));
  }

  /** The machine at an address, to look at. */
  public <T> Optional<T> inspect(Ref<?> address, Class<T> type) {
    return Optional.ofNullable(machines.get(address)).map(it -> type.cast(it.machine));
  }

  MachineBinding bindingOf(Ref<?> machine) {
    return bindings.get(machine.face());
  }

  public boolean isAlive() {
    return node.runs(this);
  }

  /** Runs an action then, or when a pause is over, unless the process has died. */
  public void at(long dueMicros, Runnable action) {
    simulation.at(dueMicros, () -> runUnlessPaused(action));
  }

  public void after(Duration delay, Runnable action) {
    at(simulation.nowMicros() + Simulation.microsOf(delay), action);
  }

  void runUnlessPaused(Runnable action) {
    if (isAlive() && simulation.nowMicros() < node.pausedUntilMicros) {
      at(node.pausedUntilMicros, action);
    } else if (isAlive()) {
      action.run();
    }
  }

  /** Runs an action when the core has done some work, behind all that it has to do. */
  void afterWork(double costMicros, Runnable action) {
    long done = node.processor.charge(simulation.nowMicros(), costMicros);
    if (done <= simulation.nowMicros()) {
      runUnlessPaused(action);
    } else {
      at(done, action);
    }
  }

  /** The same for a packet to or from a client, with its share of an acknowledgement. */
  public void afterClientPacket(Runnable action) {
    afterWork(cores.packet + cores.ack / 2, action);
  }

  /** Has an action run in a turn. */
  public void post(Runnable action) {
    ready.add(action);
    askForTurn();
  }

  /** For an action in a turn: this runs when the turn's output leaves. */
  public void atEndOfTurn(Runnable action) {
    atEndOfTurn.add(action);
  }

  void soon(Runnable action) {
    soon.add(action);
  }

  void chargeTurn(double costMicros) {
    turnMicros += costMicros;
  }

  /**
   * Sends a message. A remote one must be sent in a turn.
   *
   * @param from the machine that sends it
   */
  public void send(Ref<?> from, Ref<?> to, Object message) {
    boolean isLocal = to.node() == node.id;
    if (simulation.isWatched()) {
      simulation.show(new Event.Sent(to, message, isLocal ? from : null));
    }
    if (isLocal) {
      simulation.meter.count(simulation.meter.counts, "local messages", 1);
      post(() -> deliver(to, message));
    } else if (restriction.test(message)) {
      links.send(to, message);
    }
  }

  void deliverFromPeer(Ref<?> to, Object message) {
    peerMessages++;
    chargeTurn(cores.message);
    deliver(to, message);
  }

  private void deliver(Ref<?> to, Object message) {
    SimulatedMachine machine = machines.get(to);
    if (machine != null) {
      machine.receive(to, message);
    }
  }

  private void askForTurn() {
    if (!hasTurnUnderWay && !ready.isEmpty()) {
      hasTurnUnderWay = true;
      at(nextRoundMicros(), () -> afterWork(cores.turn, this::takeTurn));
    }
  }

  private long nextRoundMicros() {
    long round = simulation.hardware.roundMicros();
    if (round == 0) {
      return roundTimer.nextRoundNanos() / 1000;
    }
    while (nextFixedRoundMicros <= simulation.nowMicros()) {
      nextFixedRoundMicros += round + node.random.nextLong(-round / 20, round / 20 + 1);
    }
    return nextFixedRoundMicros;
  }

  private void takeTurn() {
    roundTimer.beginRound(1000 * simulation.nowMicros());
    turnMicros = 0;
    peerMessages = 0;
    while (!ready.isEmpty()) {
      ready.remove().run();
      if (ready.isEmpty()) {
        ready.addAll(soon);
        soon.clear();
      }
    }
    // With one processor there are no workers to lend the handlers to, so their time is left out.
    roundTimer.count(peerMessages, 0);
    afterWork(turnMicros, this::endTurn);
  }

  private void endTurn() {
    syncs.begin();
    links.flush();
    atEndOfTurn.forEach(Runnable::run);
    atEndOfTurn.clear();
    hasTurnUnderWay = false;
    askForTurn();
  }
}
