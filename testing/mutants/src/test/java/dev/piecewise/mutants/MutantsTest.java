package dev.piecewise.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutantsTest {
  /** The clock is only a backstop: these checks end by themselves. */
  private static final MutantRun ORDEAL = new MutantRun(Duration.ofMinutes(5), 2, 1, 1L << 30);

  private static final List<String> SMALL_CHECK = List.of("examples.two-phase.3");

  private static Population population;

  @TempDir Path folder;

  @BeforeAll
  static void findThem() throws IOException {
    population = new Population();
  }

  @Test
  void aDrawHangsOnItsSeedAndSparesModelsAndChecks() {
    List<Mutant> all = population.shuffled(1);
    assertThat(all).isEqualTo(population.shuffled(1)).isNotEqualTo(population.shuffled(2));
    assertThat(all.stream().map(Mutant::component).distinct())
        .containsExactlyInAnyOrder(Component.values());
    assertThat(all.stream().map(Mutant::name)).doesNotHaveDuplicates();
    assertThat(all.stream().map(each -> each.details().getClassName().asJavaName()))
        .noneMatch(name -> name.contains(".checks.") || name.contains(".model."));
  }

  /** A class that cannot load would be killed by any check at all. */
  @Test
  void mutantsWithTheirProbesAreValidClasses() throws IOException {
    for (Mutant mutant : population.shuffled(1).subList(0, 100)) {
      assertThat(ClassFile.of().verify(Files.readAllBytes(population.write(mutant, folder))))
          .as(mutant.name())
          .isEmpty();
    }
  }

  @Test
  void aMutantThatThrowsIsKilledOnlyByACheckThatRunsIt() throws Exception {
    population.write(named("replication.Replica.hasStarted.NegateConditionals.1"), folder);
    assertThat(ORDEAL.run(folder, SMALL_CHECK).kind()).isEqualTo(MutantResult.Kind.UNREACHED);
    assertThat(ORDEAL.run(folder, List.of("replication.safety.deep")).kind())
        .isEqualTo(MutantResult.Kind.KILLED);
  }

  @Test
  void neitherACrashOfTheCheckerNorTheFaultOfOtherCodeIsAKill() throws Exception {
    assertThat(ORDEAL.run(folder, List.of("no.such.check")).kind())
        .isEqualTo(MutantResult.Kind.CRASHED);
    assertThat(ORDEAL.run(folder, List.of("examples.tickets.strict-model")).kind())
        .isEqualTo(MutantResult.Kind.INNOCENT);
  }

  private static Mutant named(String name) {
    return population.shuffled(1).stream()
        .filter(mutant -> mutant.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
