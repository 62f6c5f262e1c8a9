package dev.piecewise.checker.plant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchMergeTest {
  private static final String SOURCE =
      """
      void count(Vote vote) {
        yes.add(vote.node());
        if (yes.size() > members.size() / 2) {
          lead();
        }
      }
      """;
  private static final String PATCH =
      """
      Breaks: one leader in a term

      Half of the votes is enough.

      --- a/Election.java
      +++ b/Election.java
      @@
      -  if (yes.size() > members.size() / 2) {
      +  if (yes.size() >= members.size() / 2) {
      """;

  @TempDir private Path root;
  @TempDir private Path scratch;
  private Patch patch;

  @BeforeEach
  void commitBoth() throws IOException, InterruptedException {
    Files.writeString(root.resolve("Election.java"), SOURCE);
    patch = Patch.read(Files.writeString(root.resolve("half.patch"), PATCH));
    git("init");
    git("add", ".");
    git("-c", "user.name=Test", "-c", "user.email=test@example.org", "commit", "-m", "Begin");
  }

  private void git(String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("git"));
    command.addAll(List.of(arguments));
    assertThat(new ProcessBuilder(command).directory(root.toFile()).start().waitFor()).isZero();
  }

  @Test
  void theBugFollowsARenamedVariableIntoARenamedFile() throws IOException, InterruptedException {
    git("mv", "Election.java", "Candidate.java");
    String renamed = SOURCE.replace("members", "voters");
    Path source = Files.writeString(root.resolve("Candidate.java"), renamed);

    String merged = new PatchMerge(root, scratch).merged(patch);

    assertThat(merged).startsWith(PATCH.substring(0, PATCH.indexOf("--- ")));
    assertThat(Patch.read(Files.writeString(patch.file(), merged)).applyTo(root))
        .containsEntry(source, renamed.replace(">", ">="));
  }

  @Test
  void aChangeOfTheBugsOwnTokensIsAConflict() throws IOException {
    Files.writeString(
        root.resolve("Election.java"),
        SOURCE.replace("yes.size() > members.size() / 2", "isMajority(yes)"));
    assertThatThrownBy(() -> new PatchMerge(root, scratch).merged(patch))
        .isInstanceOf(BadPatch.class)
        .hasMessageContaining("its own tokens changed");
  }
}
