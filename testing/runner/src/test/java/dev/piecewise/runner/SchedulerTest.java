package dev.piecewise.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runner.Scheduler.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the scheduler in simulated time, with a job for each line of the committed table. */
class SchedulerTest {
  private static final Path FOLDER =
      Path.of(System.getProperty("piecewise.root"), "testing/runner");

  private static List<Job> jobs() throws IOException {
    Times times = Times.read(FOLDER.resolve("times.txt"));
    var packer = new Packer(Needs.Rule.read(FOLDER.resolve("needs.txt")), times);
    return times.byName().keySet().stream()
        .sorted()
        .map(name -> packer.alone(new Case.Script(name, List.of())))
        .toList();
  }

  private static Machine machine(int cores, int gibibytes, boolean isolates) {
    return new Machine(IntStream.range(8, 8 + cores).boxed().toList(), gibibytes << 10, isolates);
  }

  @ParameterizedTest
  @CsvSource({
    "32, 112, true",
    "32, 20, true",
    "32, 112, false",
    "8, 28, true",
    "4, 14, true",
    "3, 8, true",
    "2, 7, true",
    "2, 7, false",
    "1, 2, true"
  })
  void everyJobRunsOnceAndNoneIsCrowded(int cores, int gibibytes, boolean isolates)
      throws IOException {
    Machine machine = machine(cores, gibibytes, isolates);
    List<Job> jobs = jobs();
    var started = new ArrayList<Job>();
    var before = new HashSet<Slot>();
    Forecast.seconds(
        machine,
        jobs,
        running -> {
          if (!before.equals(new HashSet<>(running))) {
            assertUncrowded(running, machine);
            running.stream()
                .filter(it -> !before.contains(it))
                .map(Slot::job)
                .forEach(started::add);
            before.clear();
            before.addAll(running);
          }
        });
    assertThat(started).hasSizeGreaterThan(100).containsExactlyInAnyOrderElementsOf(jobs);
  }

  private static void assertUncrowded(List<Slot> running, Machine machine) {
    assertThat(running.stream().flatMap(slot -> slot.reserved().stream()))
        .doesNotHaveDuplicates()
        .isSubsetOf(machine.cores());
    List<Slot> pinned = running.stream().filter(slot -> !slot.job().needs().batch()).toList();
    for (Slot slot : running) {
      if (pinned.contains(slot)) {
        assertThat(slot.allowed())
            .isEqualTo(slot.reserved())
            .hasSize(Math.min(slot.job().needs().cores(), machine.cores().size()));
      } else {
        assertThat(slot.reserved()).isNotEmpty();
        assertThat(slot.yields() || pinned.isEmpty()).isTrue();
      }
    }
    assertThat(machine.isolates() || pinned.size() <= 1).isTrue();
    if (running.size() > 1) {
      assertThat(running.stream().mapToLong(slot -> slot.job().cost().mebibytes()).sum())
          .isLessThanOrEqualTo(machine.mebibytes());
    }
  }

  @Test
  void theLongestJobStartsAtOnce() throws IOException {
    List<Slot> first = new Scheduler(machine(32, 112, true), jobs()).startSome(Long.MAX_VALUE);
    double longest = jobs().stream().mapToDouble(Job::seconds).max().orElseThrow();
    assertThat(first).anyMatch(slot -> slot.job().seconds() == longest);
  }

  private static Job job(int cores, double seconds) {
    return new Job(List.of(), new Needs(cores, cores, Set.of()), new Cost(seconds, 1, 1000));
  }

  @Test
  void aJobThatWaitsForALongOneIsPassedButNotOneThatWaitsForAShortOne() {
    Machine machine = machine(7, 100, true);
    assertThat(new Scheduler(machine, List.of(job(4, 700), job(4, 60), job(3, 9))).startSome(9_000))
        .map(Slot::job)
        .containsExactly(job(4, 700), job(3, 9));
    assertThat(new Scheduler(machine, List.of(job(4, 70), job(4, 60), job(3, 9))).startSome(9_000))
        .map(Slot::job)
        .containsExactly(job(4, 70));
  }

  @Test
  void memoryThatOtherProgramsHaveTakenIsNotPromised() {
    var scheduler = new Scheduler(machine(32, 100, true), List.of(job(2, 3), job(2, 2), job(2, 1)));
    assertThat(scheduler.startSome(2_500)).hasSize(2);
  }
}
