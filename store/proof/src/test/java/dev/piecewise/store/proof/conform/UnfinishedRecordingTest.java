package dev.piecewise.store.proof.conform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.conform.Conformance;
import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Entry.Kind;
import dev.piecewise.checker.conform.Excerpt;
import dev.piecewise.checker.conform.Finding;
import dev.piecewise.checker.conform.Finding.Verdict;
import dev.piecewise.checker.conform.Follower;
import dev.piecewise.checker.conform.Guided;
import dev.piecewise.checker.conform.Subject;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.model.PlacementModel;
import dev.piecewise.store.placement.Receipt;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.ClusterConfig;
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

  private final List<Entry> recording = new ArrayList<>();

  @Test
  void answersAreJudgedWhileAMoveIsUnderWay() throws IOException {
    var move = new Change.Move(0, List.of(1, 2, 3));
    add(DESK, Kind.TOOK, DESK, new Placement.Ask(1, move, OPERATOR));
    var begun =
        new Disk.Put(Bytes.of("1"), new Receipt(1, 1, move, Optional.of(0), Optional.empty()));
    add(
        Log.REPLICA.at(0),
        Kind.SENT,
        Log.CLIENT.at(0),
        new Committed(Group.DIRECTORY, List.of(begun)));
    add(DESK, Kind.TOOK, DESK, new Placement.Ask(2, new Change.Unpin(1), OPERATOR));
    add(DESK, Kind.SENT, OPERATOR, new Placement.Answer(2, new Outcome.Done()));
    assertThat(check(this::placement))
        .returns(Verdict.PASS, Finding::verdict)
        .returns(3L, Finding::messages);

    add(DESK, Kind.SENT, OPERATOR, new Placement.Answer(2, new Outcome.RolledBack()));
    assertFailsAndReplays(check(this::placement));
  }

  @Test
  void otherReplicasAreJudgedWhileAReignIsUnproven() throws IOException {
    for (int node = 0; node < 3; node++) {
      add(Log.REPLICA.at(node, "0"), Kind.TOOK, Log.REPLICA.at(node, "0"), new Log.Open(0));
    }
    add(Log.REPLICA.at(0, "0"), Kind.SENT, Log.CLIENT.at(0, "0"), new Log.Lead(1));
    add(Log.REPLICA.at(1, "0"), Kind.SENT, Log.CLIENT.at(1, "0"), new Log.Follow(0));
    assertThat(check(this::log))
        .returns(Verdict.PASS, Finding::verdict)
        .returns(5L, Finding::messages);

    add(Log.REPLICA.at(1, "0"), Kind.SENT, Log.CLIENT.at(1, "0"), new Log.Apply(1, "unproposed"));
    assertFailsAndReplays(check(this::log));
  }

  private static void assertFailsAndReplays(Finding finding) throws IOException {
    assertThat(finding.verdict()).isEqualTo(Verdict.FAIL);
    assertThat(Excerpt.replay(finding.excerpt().orElseThrow(), StoreRecording.PACKAGES).violation())
        .isPresent();
  }

  private Follower placement(Shelves shelves) {
    var members =
        IntStream.range(0, 4)
            .mapToObj(
                node ->
                    new ClusterConfig.Member(
                        Address.parse("127.0.0.1:1" + node),
                        Address.parse("127.0.0.1:2" + node),
                        false))
            .toList();
    Chart chart = new ClusterConfig("books", 2, members, null).foundingChart();
    return new Guided<>(
        "placement", PlacementGuide.BOUNDARY, new PlacementModel(chart, 3), new PlacementGuide());
  }

  private Follower log(Shelves shelves) {
    Shelf<Long, Object> committed = shelves.create();
    var model = new LogModel("0", List.of(0, 1, 2), List.of(), committed, 0);
    return new Guided<>("log", LogGuide.BOUNDARY, model, new LogGuide(committed, 0));
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    recording.add(new Entry(recording.size(), machine, kind, to, message, 20));
  }

  private Finding check(Function<Shelves, Follower> maker) {
    Subject subject =
        (storage, sink) -> {
          Follower follower = maker.apply(storage);
          for (Entry entry : recording) {
            if (!sink.test(follower, entry)) {
              return;
            }
          }
        };
    return new Conformance(folder, folder).check(List.of(subject)).getFirst();
  }
}
