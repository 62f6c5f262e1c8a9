package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.conform.Entry.Kind;
import dev.piecewise.checker.conform.Finding.Verdict;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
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
    private final Shelf<Integer, Integer> numbers;
    private int next;

    Cloakroom(Shelves shelves) {
      numbers = shelves.create();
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
    public void explain(Entry sent, Steering<Cloakroom> room) {
      if (sent.message() instanceof Told(int guest, _)) {
        room.tryTo(Move.of("serve " + guest, guest));
        room.take(Move.of("tell " + guest, guest).choosing(rings));
      }
    }
  }

  @TempDir Path folder;

  private final List<Entry> recording = new ArrayList<>();
  private Function<Shelves, Follower> follower = shelves -> guided(shelves, new Usher(false));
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
        .returns(Verdict.PASS, Finding::verdict)
        .returns(6L, Finding::messages);
    visit(2, 0);
    assertThat(failure().detail()).contains("Told[guest=2, number=0]", "Told[guest=2, number=1]");
    assertThat(Excerpt.replay(failure().excerpt().orElseThrow(), PACKAGES).violation()).isPresent();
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
    follower = shelves -> guided(shelves, new Idle());
    visit(1, 0);
    assertThat(failure().detail()).contains("no step that sends this");
  }

  record Idle() implements Guide<Cloakroom> {
    @Override
    public void explain(Entry sent, Steering<Cloakroom> room) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepIsNotSpreadOverTwoHandlers(boolean searching) {
    follower = shelves -> guided(shelves, new Usher(true));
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
    public boolean isReadyFor(Entry entry) {
      return ended && leavesOpen;
    }

    @Override
    public void explain(Entry sent, Steering<Cloakroom> room) {
      new Usher(false).explain(sent, room);
    }
  }

  @Test
  void entriesThatAreNeverJudgedAreInconclusive() {
    follower = shelves -> guided(shelves, new Patient(false));
    visit(1, 0);
    assertThat(Conformance.verdictOf(check())).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesThatWaitAreJudgedAtTheEnd(boolean gap) throws IOException {
    follower = shelves -> guided(shelves, new Patient(true));
    endsInGap = gap;
    visit(1, 0);
    assertThat(check().getFirst())
        .returns(Verdict.PASS, Finding::verdict)
        .returns(2L, Finding::messages);
    visit(1, 1);
    Entry wrong = recording.getLast();
    for (int guest = 2; guest < 500; guest++) {
      visit(guest, guest - 1);
    }
    Excerpt.Replayed replayed = Excerpt.replay(failure().excerpt().orElseThrow(), PACKAGES);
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
    Finding finding = failure();
    Path excerpt = finding.excerpt().orElseThrow();
    assertThat(Files.size(excerpt)).isLessThan(20_000);
    Unexplained again = Excerpt.replay(excerpt, PACKAGES).violation().orElseThrow();
    assertThat(again.entry()).isEqualTo(recording.getLast());
    assertThat(finding.detail()).endsWith(again.getMessage()).contains("number=7");
  }

  @Test
  void aShelfOnDiskIsLikeOneInMemory() {
    var random = new Random(1);
    var expected = new TreeMap<Bytes, List<Integer>>();
    try (var attic = new Attic(folder, 2_000)) {
      attic.<Bytes, String>create().put(Bytes.ofLong(0), "the shelf before");
      Shelf<Bytes, List<Integer>> shelf = attic.create();
      for (int step = 0; step < 20_000; step++) {
        Bytes key = Bytes.ofLong(random.nextInt(60));
        switch (random.nextInt(40) / 10 + (step % 500 == 0 ? 4 : 0)) {
          case 0 -> {
            shelf.put(key, new ArrayList<>());
            expected.put(key, new ArrayList<>());
          }
          case 1 -> {
            shelf.remove(key);
            expected.remove(key);
          }
          case 2, 3 -> {
            assertThat(shelf.get(key)).isEqualTo(expected.get(key));
            if (expected.containsKey(key)) {
              shelf.get(key).add(step);
              expected.get(key).add(step);
            }
          }
          default -> assertThat(shelf.ceiling(key)).isEqualTo(expected.ceilingKey(key));
        }
        attic.tidy(0);
      }
    }
  }

  private static Follower guided(Shelves shelves, Guide<Cloakroom> guide) {
    return new Guided<>("cloakroom", BOUNDARY, new Cloakroom(shelves), guide);
  }

  private void searchIf(boolean searching) {
    if (searching) {
      follower = _ -> new Searching("cloakroom", BOUNDARY, new Cloakroom(Shelves.IN_MEMORY));
    }
  }

  private void visit(int guest, int number) {
    add(Kind.TOOK, new Ask(guest));
    add(Kind.SENT, new Told(guest, number));
  }

  private void add(Kind kind, Object message) {
    Ref<?> to = message == null ? null : kind == Kind.TOOK ? DESK.at(0) : DOOR;
    recording.add(new Entry(recording.size(), DESK.at(0), kind, to, message, 20));
  }

  private List<Finding> check() {
    Subject subject =
        (storage, sink) -> {
          Follower fresh = follower.apply(storage);
          if (recording.stream().allMatch(entry -> sink.test(fresh, entry)) && endsInGap) {
            throw new Lost("the rest is missing");
          }
        };
    return new Conformance(folder, folder).check(List.of(subject));
  }

  private Finding failure() {
    Finding finding = check().getFirst();
    assertThat(finding.verdict()).isEqualTo(Verdict.FAIL);
    return finding;
  }
}
