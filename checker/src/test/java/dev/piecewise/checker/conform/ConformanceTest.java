package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.conform.ConformanceResult.Verdict;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cloakroom hands out numbers, in an order that only it knows, and repeats them when asked. */
class ConformanceTest {
  record Ask(int guest) {}

  record Told(int guest, int number) {}

  private static final Interface<Ask> DESK = Interface.of("desk", Ask.class);
  private static final Interface<Object> GUESTS = Interface.of("guests", Object.class);
  private static final Boundary BOUNDARY = new Boundary(DESK, List.of(DESK, GUESTS));
  private static final Ref<Object> DOOR = GUESTS.at(9);
  private static final String BELL = "ring";
  private static final List<String> PACKAGES = List.of(Cloakroom.class.getPackageName());

  static final class Cloakroom implements SharedModel<Ask> {
    private final List<Integer> waiting = new ArrayList<>();
    private final SpillableMap<Integer, Integer> numbers;
    private int next;

    Cloakroom(SpillableMaps spillableMaps) {
      numbers = spillableMaps.create();
    }

    @Override
    public void receive(Ask ask, Context context) {
      Require.ofSender(!waiting.contains(ask.guest()), "a guest waits for an answer");
      waiting.add(ask.guest());
    }

    @Override
    public void crashed(int node, Crash crash) {
      waiting.clear();
    }

    @Override
    public void offer(Actions actions) {
      for (Integer guest : actions.among(Integer.class, waiting)) {
        if (numbers.get(guest) == null) {
          actions.will("serve " + guest, _ -> numbers.put(guest, next++));
        } else {
          actions.will(
              "tell " + guest,
              step -> {
                waiting.remove(guest);
                step.send(DOOR, new Told(guest, numbers.get(guest)));
                if (step.chooseBoolean()) {
                  step.send(DOOR, BELL);
                }
              });
        }
      }
    }
  }

  /** Right for a desk that answers in the order of serving. */
  record Usher(boolean rings) implements Guide<Cloakroom> {
    @Override
    public void explain(RecordedStep sent, ModelControl<Cloakroom> room) {
      if (sent.message() instanceof Told(int guest, _)) {
        room.tryTo(ModelAction.of("serve " + guest, guest));
        room.take(ModelAction.of("tell " + guest, guest).choosing(rings));
      }
    }
  }

  @TempDir Path folder;

  private final List<RecordedStep> recording = new ArrayList<>();
  private Function<SpillableMaps, TraceValidator> follower =
      spillableMaps -> guided(spillableMaps, new Usher(false));
  private boolean endsInGap;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNumberThatChangesIsAViolation(boolean searching) throws IOException {
    searchIf(searching);
    visit(1, 0);
    visit(2, 1);
    visit(1, 0);
    assertThat(check())
        .singleElement()
        .returns(Verdict.PASS, ConformanceResult::verdict)
        .returns(6L, ConformanceResult::messages);
    visit(2, 0);
    assertThat(failure().detail()).contains("Told[guest=2, number=0]", "Told[guest=2, number=1]");
    assertThat(ViolationExcerpt.replay(failure().excerpt().orElseThrow(), PACKAGES).violation())
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashReachesTheModelAndABadInputBlamesItsSender(boolean searching) {
    searchIf(searching);
    add(Kind.TOOK, new Ask(1));
    add(Kind.CRASHED, null);
    add(Kind.TOOK, new Ask(1));
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.PASS);
    add(Kind.TOOK, new Ask(1));
    assertThat(failure().detail()).contains("The sender broke a promise");
  }

  @Test
  void aSearchFindsTheHiddenOrderThatThisGuideMisses() {
    add(Kind.TOOK, new Ask(1));
    visit(2, 1);
    add(Kind.SENT, new Told(1, 0));
    failure();
    searchIf(true);
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.PASS);
  }

  @Test
  void aGuideThatDoesNothingPassesNothing() {
    follower = spillableMaps -> guided(spillableMaps, new Idle());
    visit(1, 0);
    assertThat(failure().detail()).contains("no step that sends this");
  }

  record Idle() implements Guide<Cloakroom> {
    @Override
    public void explain(RecordedStep sent, ModelControl<Cloakroom> room) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepIsNotSpreadOverTwoHandlers(boolean searching) {
    follower = spillableMaps -> guided(spillableMaps, new Usher(true));
    searchIf(searching);
    visit(1, 0);
    add(Kind.SENT_TOO, BELL);
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.PASS);
    visit(2, 1);
    add(Kind.SENT, BELL);
    failure();
  }

  @Test
  void aGapIsInconclusiveUnlessAViolationCameFirst() {
    endsInGap = true;
    visit(1, 0);
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.INCONCLUSIVE);
    visit(1, 1);
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.FAIL);
  }

  /** Looks ahead for ever, as for a step that outlasts the recording. */
  static final class Patient implements Guide<Cloakroom> {
    private final boolean leavesOpen;
    private boolean ended;

    Patient(boolean leavesOpen) {
      this.leavesOpen = leavesOpen;
    }

    @Override
    public void foreseeEnd() {
      ended = true;
    }

    @Override
    public boolean isReadyFor(RecordedStep recordedStep) {
      return ended && leavesOpen;
    }

    @Override
    public void explain(RecordedStep sent, ModelControl<Cloakroom> room) {
      new Usher(false).explain(sent, room);
    }
  }

  @Test
  void entriesThatAreNeverJudgedAreInconclusive() {
    follower = spillableMaps -> guided(spillableMaps, new Patient(false));
    visit(1, 0);
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesThatWaitAreJudgedAtTheEnd(boolean gap) throws IOException {
    follower = spillableMaps -> guided(spillableMaps, new Patient(true));
    endsInGap = gap;
    visit(1, 0);
    assertThat(check().getFirst())
        .returns(Verdict.PASS, ConformanceResult::verdict)
        .returns(2L, ConformanceResult::messages);
    visit(1, 1);
    RecordedStep wrong = recording.getLast();
    for (int guest = 2; guest < 500; guest++) {
      visit(guest, guest - 1);
    }
    ViolationExcerpt.Replayed replayed =
        ViolationExcerpt.replay(failure().excerpt().orElseThrow(), PACKAGES);
    assertThat(replayed.violation().orElseThrow().entry()).isEqualTo(wrong);
    assertThat(replayed.entries()).contains(wrong);
  }

  @Test
  void aSmallExcerptReplaysAViolationWhoseCauseIsLongPast() throws IOException {
    for (int guest = 0; guest < 100_000; guest++) {
      visit(guest, guest);
    }
    visit(5, 5);
    visit(7, 8);
    ConformanceResult conformanceResult = failure();
    Path excerpt = conformanceResult.excerpt().orElseThrow();
    assertThat(Files.size(excerpt)).isLessThan(20_000);
    ConformanceViolation again =
        ViolationExcerpt.replay(excerpt, PACKAGES).violation().orElseThrow();
    assertThat(again.entry()).isEqualTo(recording.getLast());
    assertThat(conformanceResult.detail()).endsWith(again.getMessage()).contains("number=7");
  }

  @Test
  void aShelfOnDiskIsLikeOneInMemory() {
    var random = new Random(1);
    var expected = new TreeMap<Bytes, List<Integer>>();
    try (var spillStore = new SpillStore(folder, 2_000)) {
      spillStore.<Bytes, String>create().put(Bytes.ofLong(0), "the shelf before");
      SpillableMap<Bytes, List<Integer>> spillableMap = spillStore.create();
      for (int step = 0; step < 20_000; step++) {
        Bytes key = Bytes.ofLong(random.nextInt(60));
        switch (random.nextInt(40) / 10 + (step % 500 == 0 ? 4 : 0)) {
          case 0 -> {
            spillableMap.put(key, new ArrayList<>());
            expected.put(key, new ArrayList<>());
          }
          case 1 -> {
            spillableMap.remove(key);
            expected.remove(key);
          }
          case 2, 3 -> {
            assertThat(spillableMap.get(key)).isEqualTo(expected.get(key));
            if (expected.containsKey(key)) {
              spillableMap.get(key).add(step);
              expected.get(key).add(step);
            }
          }
          default -> assertThat(spillableMap.ceiling(key)).isEqualTo(expected.ceilingKey(key));
        }
        spillStore.tidy(0);
      }
    }
  }

  private static TraceValidator guided(SpillableMaps spillableMaps, Guide<Cloakroom> guide) {
    return new GuidedValidator<>("cloakroom", BOUNDARY, new Cloakroom(spillableMaps), guide);
  }

  private void searchIf(boolean searching) {
    if (searching) {
      follower =
          _ ->
              new SearchingValidator("cloakroom", BOUNDARY, new Cloakroom(SpillableMaps.IN_MEMORY));
    }
  }

  private void visit(int guest, int number) {
    add(Kind.TOOK, new Ask(guest));
    add(Kind.SENT, new Told(guest, number));
  }

  private void add(Kind kind, Object message) {
    Ref<?> to = message == null ? null : kind == Kind.TOOK ? DESK.at(0) : DOOR;
    recording.add(new RecordedStep(recording.size(), DESK.at(0), kind, to, message, 20));
  }

  private List<ConformanceResult> check() {
    RecordingPartition recordingPartition =
        (storage, sink) -> {
          TraceValidator fresh = follower.apply(storage);
          if (recording.stream().allMatch(recordedStep -> sink.test(fresh, recordedStep))
              && endsInGap) {
            throw new ValidationInconclusive("the rest is missing");
          }
        };
    return new Conformance(folder, folder).check(List.of(recordingPartition));
  }

  private ConformanceResult failure() {
    ConformanceResult conformanceResult = check().getFirst();
    assertThat(conformanceResult.verdict()).isEqualTo(Verdict.FAIL);
    return conformanceResult;
  }
}
