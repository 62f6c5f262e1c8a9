package dev.piecewise.simulator.store;

import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.simulator.MemoryStorage;
import dev.piecewise.simulator.NodeProcess;
import dev.piecewise.simulator.SimulatedNode;
import dev.piecewise.simulator.Simulation;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The real witnesses, each on a node of its own, and the calls to them. */
public final class SimulatedWitnesses {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Simulation simulation;
  private final List<String> addresses;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private long calls;

  SimulatedWitnesses(Simulation simulation, List<String> addresses) {
    this.simulation = simulation;
    this.addresses = addresses;
  }

  /** They come after the store's nodes, which have their ids for numbers. */
  void addNodes() {
    addresses.forEach(_ -> nodes.add(simulation.addNode(new MemoryStorage(Map.of()), this::boot)));
  }

  public SimulatedNode node(int index) {
    return nodes.get(index);
  }

  public List<String> addresses() {
    return addresses;
  }

  private void boot(NodeProcess process) {
    process.bind(
        List.of(
            MachineBinding.of(_ -> new Witness(), WitnessLink.WITNESS)
                .storing(StorageKind.SHARED_LOG),
            linkOf(process)));
    process.create(WitnessLink.WITNESS.at(process.node.id));
    process.create(WitnessLink.LINK.at(process.node.id));
  }

  /** Carries a process's calls. One that is lost gets no hint, as when a cable is cut. */
  public MachineBinding linkOf(NodeProcess caller) {
    Machine<WitnessLink.Send> link =
        (send, _) ->
            caller.dial(
                nodes.get(addresses.indexOf(send.address())), it -> accept(it, caller, send));
    return MachineBinding.of(_ -> link, WitnessLink.LINK);
  }

  private void accept(NodeProcess witness, NodeProcess caller, WitnessLink.Send send) {
    Ref<WitnessProtocol.Answer> self =
        WitnessLink.CONNECTION.at(witness.node.id, Ref.GENERATED + Long.toString(calls++));
    Machine<WitnessProtocol.Answer> connection =
        (answer, context) -> {
          var received = new WitnessLink.Received(send.address(), answer);
          witness.dial(
              caller.node,
              _ -> {
                if (caller.isAlive()) {
                  caller.send(WitnessLink.LINK.at(caller.node.id), send.client(), received);
                }
              });
          context.stop();
        };
    witness.attach(connection, List.of(WitnessLink.CONNECTION), self.name());
    witness.send(
        self, WitnessLink.WITNESS.at(witness.node.id), new WitnessLink.Incoming(send.call(), self));
  }

  /** Runs an operator's procedure to its end, on the computer of the first witness that is up. */
  public Procedure.Outcome run(Procedure procedure) {
    NodeProcess host =
        nodes.stream().flatMap(it -> it.process().stream()).findFirst().orElseThrow();
    var outcomes = new ArrayList<Procedure.Outcome>();
    Machine<Procedure.Outcome> caller =
        (outcome, context) -> {
          outcomes.add(outcome);
          context.stop();
        };
    host.attach(caller, List.of(Procedure.CALLER), Procedure.CALLER.at(host.node.id).name());
    host.attach(procedure, List.of(WitnessLink.CLIENT), Ref.GENERATED + Long.toString(calls++));
    Require.that(simulation.runUntil(() -> !outcomes.isEmpty(), PATIENCE), "a procedure ends");
    return outcomes.getFirst();
  }
}
