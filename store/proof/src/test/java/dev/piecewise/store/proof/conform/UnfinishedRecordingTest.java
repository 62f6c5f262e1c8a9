package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.conform.Conformance;
import dev.piecewise.checker.conform.ConformanceResult;
import dev.piecewise.checker.conform.ConformanceResult.Verdict;
import dev.piecewise.checker.conform.GuidedValidator;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.checker.conform.RecordingPartition;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.checker.conform.ViolationExcerpt;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementModel;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.placement.ChangeRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A step that outlasts the recording neither hides what came after it nor spoils a pass. */
class UnfinishedRecordingTest {
  private static final Ref<?> DESK = Placement.DESK.at(0);
  private static final Ref<Placement.Answer> OPERATOR = Placement.CLIENT.at(0);

  @TempDir Path folder;

  private final List<RecordedStep> recording = new ArrayList<>();

  @Test
  void answersAreJudgedWhileAMoveIsUnderWay() throws IOException {
    var move = new TopologyChange.Move(0, List.of(1, 2, 3));
    add(DESK, Kind.TOOK, DESK, new Placement.Ask(1, move, OPERATOR));
    var begun =
        new Disk.Put(Bytes.of("1"), new ChangeRecord(1, 1, move, Optional.of(0), Optional.empty()));
    add(
        Log.REPLICA.at(0),
        Kind.SENT,
        Log.CLIENT.at(0),
        new CommitHint(ReplicaGroup.DIRECTORY, 1, List.of(begun)));
    add(DESK, Kind.TOOK, DESK, new Placement.Ask(2, new TopologyChange.Unpin(1), OPERATOR));
    add(DESK, Kind.SENT, OPERATOR, new Placement.Answer(2, new ChangeOutcome.Done()));
    assertThat(check(this::placement))
        .returns(Verdict.PASS, ConformanceResult::verdict)
        .returns(3L, ConformanceResult::messages);

    add(DESK, Kind.SENT, OPERATOR, new Placement.Answer(2, new ChangeOutcome.RolledBack()));
    assertFailsAndReplays(check(this::placement));
  }

  @Test
  void otherReplicasAreJudgedWhileALeadershipIsUnproven() throws IOException {
    for (int node = 0; node < 3; node++) {
      add(Log.REPLICA.at(node, "0"), Kind.TOOK, Log.REPLICA.at(node, "0"), new Log.Open(0));
    }
    add(
        Log.REPLICA.at(0, "0"),
        Kind.SENT,
        Log.CLIENT.at(0, "0"),
        new Log.BecameLeader(1, new LeadershipStart(LogDependency.startOf(0))));
    add(Log.REPLICA.at(1, "0"), Kind.SENT, Log.CLIENT.at(1, "0"), new Log.BecameFollower(0));
    assertThat(check(this::log))
        .returns(Verdict.PASS, ConformanceResult::verdict)
        .returns(5L, ConformanceResult::messages);

    add(Log.REPLICA.at(1, "0"), Kind.SENT, Log.CLIENT.at(1, "0"), new Log.Apply(1, "unproposed"));
    assertFailsAndReplays(check(this::log));
  }

  private static void assertFailsAndReplays(ConformanceResult conformanceResult)
      throws IOException {
    assertThat(conformanceResult.verdict()).isEqualTo(Verdict.FAIL);
    assertThat(
            ViolationExcerpt.replay(
                    conformanceResult.excerpt().orElseThrow(), StoreRecording.PACKAGES)
                .violation())
        .isPresent();
  }

  private TraceValidator placement(SpillableMaps spillableMaps) {
    var members =
        IntStream.range(0, 4)
            .mapToObj(
                node ->
                    new ClusterConfig.Member(
                        Address.parse("127.0.0.1:1" + node),
                        Address.parse("127.0.0.1:2" + node),
                        false))
            .toList();
    Topology topology = new ClusterConfig("books", 2, members, null).foundingTopology();
    return new GuidedValidator<>(
        "placement",
        PlacementGuide.BOUNDARY,
        new PlacementModel(topology, 3),
        new PlacementGuide());
  }

  private TraceValidator log(SpillableMaps spillableMaps) {
    SpillableMap<Long, Object> committed = spillableMaps.create();
    var model = new LogModel("0", List.of(0, 1, 2), List.of(), committed, 0);
    return new GuidedValidator<>("log", LogGuide.BOUNDARY, model, new LogGuide(committed, 0));
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    recording.add(new RecordedStep(recording.size(), machine, kind, to, message, 20));
  }

  private ConformanceResult check(Function<SpillableMaps, TraceValidator> maker) {
    RecordingPartition recordingPartition =
        (storage, sink) -> {
          TraceValidator traceValidator = maker.apply(storage);
          for (RecordedStep recordedStep : recording) {
            if (!sink.test(traceValidator, recordedStep)) {
              return;
            }
          }
        };
    return new Conformance(folder, folder).check(List.of(recordingPartition)).getFirst();
  }
}
