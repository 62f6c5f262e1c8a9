package dev.piecewise.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runner.worker.Found;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackerTest {
  private static final List<Needs.Rule> RULES =
      List.of(Needs.Rule.parse("store processors=4"), Needs.Rule.parse("*ChecksTest batch"));

  static Case.Test test(String module, String owner, String method, boolean sharesState) {
    String id = "[class:%s]/[method:%s]".formatted(owner, method);
    return new Case.Test(
        new MavenModule(Path.of("."), module),
        new Found(id, owner, method, "", sharesState, false));
  }

  private static List<Case> tests(String module, String owner, int count, boolean sharesState) {
    return IntStream.range(0, count)
        .<Case>mapToObj(i -> test(module, owner, "m" + i, sharesState))
        .toList();
  }

  @Test
  void aTestThatNothingNamesIsTakenForAClusterAndRunsAlone() {
    List<Job> jobs =
        new Packer(RULES, new Times(Map.of())).pack(tests("storefront", "NewTest", 3, false), 32);
    assertThat(jobs).hasSize(3).extracting(Job::needs).containsOnly(Needs.OF_A_CLUSTER);
  }

  @Test
  void aClassWithSharedStateIsNeverSplit() {
    List<Case> tests = tests("new", "SharedTest", 9, true);
    assertThat(new Packer(RULES, new Times(Map.of())).pack(tests, 32))
        .extracting(Job::cases)
        .containsExactly(tests);
  }

  @Test
  void shortTestsShareAJvmOnlyWithinAModuleAndAKind() {
    List<Case> tests =
        List.of(
            test("store/a", "OneTest", "m", false),
            test("store/b", "OneTest", "m", false),
            test("store/a", "SomeChecksTest", "m", false),
            test("store/a", "OtherTest", "m", false));
    assertThat(new Packer(RULES, new Times(Map.of())).pack(tests, 1))
        .extracting(Job::cases)
        .containsExactlyInAnyOrder(
            List.of(tests.get(0), tests.get(3)), List.of(tests.get(1)), List.of(tests.get(2)));
  }

  @Test
  void renewingTheTableKeepsWhatDidNotRunAndDropsWhatIsGone(@TempDir Path folder)
      throws IOException {
    var slow = new Cost(50, 60, 700);
    var fast = new Cost(1, 2, 30);
    var old = new Times(Map.of("a/Kept.m0", slow, "a/Gone.m0", slow, "a/Brief.m0", slow));
    var run = new Times(Map.of("a/Brief.m0", fast, "a/Brief.m1", fast));
    List<Case> tests =
        List.of(
            test("a", "Kept", "m0", false),
            test("a", "Brief", "m0", false),
            test("a", "Brief", "m1", false));
    old.renewed(run, tests).write(folder.resolve("times"));
    assertThat(Times.read(folder.resolve("times")).byName())
        .isEqualTo(Map.of("a/Kept.m0", slow, "a/Brief", fast));
  }
}
