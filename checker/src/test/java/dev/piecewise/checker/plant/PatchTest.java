package dev.piecewise.checker.plant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchTest {
  private static final String PATCH =
      """
      Breaks: counting
      Tags: toy, deep

      Prose: is not part of the header.
      --- a/A.java
      +++ b/A.java
      @@ -1,3 +1,3 @@
       first();
      -count++;
      +count--;
       last();
      """;

  @TempDir private Path root;

  private Patch patch() throws IOException {
    return Patch.read(Files.writeString(root.resolve("down.patch"), PATCH));
  }

  private String appliedTo(String source) throws IOException {
    Path file = Files.writeString(root.resolve("A.java"), source);
    String changed = patch().applyTo(root).get(file);
    assertThat(file).hasContent(source);
    return changed;
  }

  @Test
  void theHeaderEndsAtTheFirstOtherLine() throws IOException {
    assertThat(patch().name()).isEqualTo("down");
    assertThat(patch().tags()).containsExactly("toy", "deep");
    assertThat(patch().field("Prose")).isEmpty();
  }

  @Test
  void contextPicksThePlaceWhereverItHasMoved() throws IOException {
    assertThat(appliedTo("count++;\n  first();\n  count++;\n  last();\n"))
        .isEqualTo("count++;\nfirst();\ncount--;\nlast();\n");
  }

  @Test
  void aChangedNeighbourIsForgiven() throws IOException {
    assertThat(appliedTo("count++;\nother();\ncount++;\nlast();\n"))
        .isEqualTo("count++;\nother();\ncount--;\nlast();\n");
  }

  @Test
  void aLineThatIsGoneOrInDoubtIsRefused() {
    assertThatThrownBy(() -> appliedTo("first();\ncount += 1;\nlast();\n"))
        .hasMessageContaining("down no longer applies");
    assertThatThrownBy(() -> appliedTo("count++;\ncount++;\n"))
        .hasMessageContaining("down no longer applies");
  }
}
