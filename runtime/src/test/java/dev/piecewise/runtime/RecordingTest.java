package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.record.MachineRecorder;
import dev.piecewise.runtime.record.RecordKind;
import dev.piecewise.runtime.record.RecordedAction;
import dev.piecewise.runtime.record.Recorder;
import dev.piecewise.runtime.record.Recording;
import dev.piecewise.runtime.record.RecordingGap;
import dev.piecewise.runtime.record.RecordingScope;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
  private static final Ref<Object> FIRST = ON_LOOP.at(0, "a");
  private static final Ref<Object> SECOND = ON_LOOP.at(1, "a");

  @TempDir Path folder;

  @Test
  void aCauseComesFirstEvenIfTheMessageThatCarriedItIsHidden() throws Exception {
    try (var stage = new Stage(folder)) {
      Node busy = stage.start(stage.settings(0).recording(scope(0)), FIRST);
      Node idle = stage.start(stage.settings(1).recording(scope(1)), SECOND);
      for (int count = 0; count < 100; count++) {
        busy.send(FIRST, "cause");
        stage.expect("cause");
      }
      Stage.tell(busy, FIRST, context -> context.send(SECOND, 7L));
      stage.expect(7L);
      idle.send(SECOND, "effect");
      stage.expect("effect");
    }
    List<Object> messages = messagesIn(0, 1);
    assertThat(messages).hasSize(101).endsWith("effect");
  }

  @Test
  void theRowsAreThoseOfTheFirstRecordedStart() throws Exception {
    try (var stage = new Stage(folder)) {
      for (int life = 0; life < 2; life++) {
        try (Node node = stage.open(stage.settings(0).recording(scope(0)))) {
          node.prepare(FIRST, Map.of(Bytes.of("key"), "before"));
          node.start(List.of(FIRST));
          Stage.tell(node, FIRST, context -> context.disk().put(Bytes.of("key"), "after"));
          Stage.tell(node, FIRST, context -> context.disk().sync(1L));
          stage.expect(1L);
        }
      }
    }
    var rows = new ArrayList<Disk.Row>();
    recording(0).readStartingRows(FIRST, rows::add);
    assertThat(rows).containsExactly(new Disk.Row(Bytes.of("key"), "before"));
    assertThat(read(recording(0)))
        .map(RecordedAction::kind)
        .containsExactly(
            RecordKind.STARTED, RecordKind.CRASHED, RecordKind.STARTED, RecordKind.CRASHED);
  }

  @Test
  void aCrashShowsEvenIfEveryMachineHadStopped() throws Exception {
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC)) {
      started(recorder).stopping();
    }
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC)) {
      started(recorder).stopping();
      started(recorder);
    }
    assertThat(read(recording(0)))
        .map(it -> it.kind().name())
        .containsExactly(
            "STARTED", "STOPPED", "CRASHED", "STARTED", "STOPPED", "STARTED", "CRASHED");
  }

  /** A copy of a running node's folder is what a kill would have left. */
  @Test
  void whatHasNotLeftTheRingSurvivesAKill() throws Exception {
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC)) {
      started(recorder).taking("last words");
      Path life = Files.createDirectories(scope(1).folder().resolve("life-1"));
      for (String file : List.of("../scope", "head", "ring", "records")) {
        Files.copy(scope(0).folder().resolve("life-1").resolve(file), life.resolve(file));
      }
    }
    assertThat(messagesIn(1)).containsExactly("last words");
    life(1, "next life");
    assertThat(messagesIn(1)).containsExactly("last words", "next life");
  }

  @Test
  void theRingIsReused() throws Exception {
    String large = "x".repeat(1 << 20);
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC)) {
      MachineRecorder machineRecorder = started(recorder);
      Path records = scope(0).folder().resolve("life-1/records");
      for (int count = 0; count < 80; count++) {
        machineRecorder.taking(large + count);
        while (Files.size(records) < (count - 30L) << 20) {
          Thread.sleep(1);
        }
      }
    }
    assertThat(messagesIn(0).equals(IntStream.range(0, 80).mapToObj(it -> large + it).toList()))
        .isTrue();
  }

  @Test
  void whatDoesNotFitIsAGap() throws Exception {
    life(0, "kept", "x".repeat(65 << 20), "lost");
    assertGap("could not write its recording fast enough", "kept");
  }

  @Test
  void aFileThatIsCutShortIsAGap() throws Exception {
    life(0, "kept", "lost");
    try (var file = records()) {
      file.setLength(file.length() - 1);
    }
    assertThatThrownBy(() -> messagesIn(0)).hasMessageContaining("cut short");
  }

  @Test
  void aFlippedBitIsAGap() throws Exception {
    life(0, "kept", "lost");
    try (var file = records()) {
      file.seek(file.length() - 2);
      file.write('!');
    }
    assertGap("fails its checksum", "kept");
  }

  @Test
  void aMissingLifeIsAGap() throws Exception {
    life(0, "kept");
    life(0, "lost");
    life(0, "too late");
    DurableFiles.erase(scope(0).folder().resolve("life-2"));
    assertGap("a life of node 0 is missing", "kept");
  }

  @Test
  void aPeerThatDidNotRecordIsAGap() throws Exception {
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC)) {
      MachineRecorder machineRecorder = started(recorder);
      machineRecorder.taking("kept");
      recorder.heard(1, Recorder.NO_LIFE, 0);
      machineRecorder.taking("too late");
    }
    assertGap("heard from node 1, which recorded nothing", "kept");
  }

  @Test
  void aPeerThatWentOnAfterItsRecordingIsAGap() throws Exception {
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC);
        var peer = new Recorder(1, scope(1), Stage.CODEC)) {
      recorder.heard(1, peer.life(), peer.now() + 5);
    }
    assertThatThrownBy(() -> messagesIn(0, 1)).hasMessageContaining("node 1 went on");
  }

  @Test
  void aPausedNodeDoesNotHideWhatTheOthersHaveDoneSince() throws Exception {
    try (var recorder = new Recorder(0, scope(0), Stage.CODEC);
        var paused = new Recorder(1, scope(1), Stage.CODEC)) {
      started(paused).taking("last words");
      recorder.heard(1, paused.life(), paused.now());
      started(recorder).taking("later");
      assertThat(messagesIn(0, 1)).containsExactly("last words", "later");
    }
  }

  @Test
  void anotherScopeSetsTheRecordingAside() throws Exception {
    life(0, "old");
    Recorder.setAsideUnless(scope(0).folder(), "another");
    life(0, "new");
    assertThat(messagesIn(0)).containsExactly("new");
    assertThat(Path.of(scope(0).folder() + ".1")).isDirectory();
  }

  private RecordingScope scope(int node) {
    var watch = new RecordingScope.Watch("all", message -> message instanceof String, true);
    var silent = new RecordingScope.Watch("all", watch.messages(), false);
    return new RecordingScope(
        folder.resolve("recording" + node),
        "test",
        machine -> Optional.of(machine.equals(FIRST) ? watch : silent),
        Long.MAX_VALUE);
  }

  private static MachineRecorder started(Recorder recorder) {
    MachineRecorder machineRecorder = recorder.tap(ON_LOOP.at(0, "diskless"), List.of(ON_LOOP));
    machineRecorder.starting(() -> null);
    return machineRecorder;
  }

  private void life(int node, String... messages) throws IOException {
    try (var recorder = new Recorder(node, scope(node), Stage.CODEC)) {
      List.of(messages).forEach(started(recorder)::taking);
    }
  }

  private RandomAccessFile records() throws IOException {
    return new RandomAccessFile(scope(0).folder().resolve("life-1/records").toFile(), "rw");
  }

  private Recording recording(int... nodes) throws RecordingGap {
    return new Recording(
        IntStream.of(nodes).mapToObj(it -> scope(it).folder()).toList(), Stage.CODEC);
  }

  private static List<RecordedAction> read(Recording recording) throws RecordingGap, IOException {
    var all = new ArrayList<RecordedAction>();
    recording.read(_ -> true, all::add);
    return all;
  }

  private List<Object> messagesIn(int... nodes) throws RecordingGap, IOException {
    return read(recording(nodes)).stream()
        .map(RecordedAction::message)
        .filter(it -> it != null)
        .toList();
  }

  private void assertGap(String why, Object... before) {
    var seen = new ArrayList<>();
    assertThatThrownBy(
            () ->
                recording(0).read(_ -> true, it -> it.message() == null || seen.add(it.message())))
        .isInstanceOf(RecordingGap.class)
        .hasMessageContaining(why);
    assertThat(seen).containsExactly(before);
  }
}
