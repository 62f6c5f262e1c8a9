package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.PlacementSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Placement keeps zones, whatever else happens meanwhile, and hears of slow nodes. */
final class FaultDomainChecks {
  private static final int SLOW = 2;

  private static final PlacementScenario SPREAD =
      PlacementScenario.of(
              5, PolicyChecks.DIRECTORY, List.of(List.of(2, 3), List.of(2, 1), List.of(3, 2)))
          .inZones("ababa");

  private FaultDomainChecks() {}

  /** Stands for a node's sampler. */
  private static final class Sampler implements Machine<Placement.Answer> {
    static final Interface<Placement.Answer> FACE = Interface.of("sampler", Placement.Answer.class);

    private record Tick() {}

    @Override
    public void start(Context context) {
      context.setTimer(new Tick(), Duration.ofSeconds(1));
    }

    @Override
    public void receive(Placement.Answer message, Context context) {
      throw new UnexpectedInput("a sampler takes nothing");
    }

    @Override
    public void remind(Object reminder, Context context) {
      int node = context.self().node();
      context.send(
          DirectoryProtocol.HOST.at(node),
          new DirectoryProtocol.LoadReport(node, node == SLOW, List.of()));
      start(context);
    }
  }

  static List<Check> all() {
    return List.of(
        zonesKept(SPREAD).reachesMark("newcomers caught up"),
        zonesGivenLater(SPREAD).reachesMark("newcomers caught up"),
        slowNode());
  }

  private static Check zonesKept(PlacementScenario sites) {
    return asked("zones.kept", sites)
        .invariant("no group is aimed at two nodes of one zone", FaultDomainChecks::isSpread)
        .finishes("every change ends", sites::isSettled)
        .reachesMark("balancing move begun", "drain move begun", "shard split");
  }

  private static Check zonesGivenLater(PlacementScenario sites) {
    return asked("zones.given-later", sites.inZones("abbba"))
        .finishes(
            "every group is spread over the zones", view -> sites.isSettled(view) && isSpread(view))
        .reachesMark("move between zones begun");
  }

  private static Check asked(String name, PlacementScenario scenario) {
    List<TopologyChange> changes =
        List.of(new TopologyChange.Split(1, Optional.empty()), new TopologyChange.Drain(3));
    return check(
        name, scenario.withModels(PolicyChecks.TRUSTING, 1, PolicyChecks.DIRECTORY), changes);
  }

  private static Check slowNode() {
    PlacementScenario uneven =
        PlacementScenario.of(
            4, PolicyChecks.DIRECTORY, List.of(List.of(0, 1), List.of(0, 3), List.of(0, 1)));
    Piece samplers = Piece.model("samplers").bind(_ -> new Sampler(), Sampler.FACE);
    for (int node : uneven.nodes()) {
      samplers = samplers.start(Sampler.FACE.at(node));
    }
    var patience = new PlacementSettings.Patience(2, 1_000_000, Optional.of(0));
    return check(
            "slow-node",
            uneven.withModels(patience, 0, PolicyChecks.DIRECTORY).and(samplers),
            List.of())
        .finishes("the balancer comes to rest", uneven::isSettled)
        .reachesMark("balancing move begun");
  }

  private static Check check(String name, Piece subject, List<TopologyChange> changes) {
    return Check.named("placement." + name)
        .of(subject)
        .within(PlacementPieces.anyOperator(List.of(0), changes, 2))
        .faults(PlacementChecks.FAULTS)
        .patience(30_000)
        .search(Search.deep(PlacementChecks.STORM.crashes(1), 40, 800));
  }

  private static boolean isSpread(View view) {
    Topology topology = view.only(TopologyAgreementMonitor.class).latest();
    return groupsIn(view)
        .map(ReplicaGroup::destination)
        .allMatch(
            nodes ->
                nodes.stream()
                        .map(it -> topology.member(it).orElseThrow().addresses().zone())
                        .distinct()
                        .count()
                    == nodes.size());
  }

  private static Stream<ReplicaGroup> groupsIn(View view) {
    return view.only(TopologyAgreementMonitor.class).latest().groups().stream();
  }
}
