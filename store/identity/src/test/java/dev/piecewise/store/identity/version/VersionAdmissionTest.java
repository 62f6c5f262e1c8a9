package dev.piecewise.store.identity.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.net.Admission;
import dev.piecewise.store.identity.generation.NodeGeneration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionAdmissionTest {
  private static final Release OLD = new Release("old", 1, 1);
  private static final Release NEW = new Release("new", 1, 2);
  private static final Release PREVIOUS = new Release("0.2.0", 1, 2);

  @TempDir Path dir;

  @Test
  void twoReleasesAdmitEachOtherUntilTheVersionIsRaised() throws IOException {
    NodeVersion early = node(OLD, "a");
    NodeVersion late = node(NEW, "b");
    assertThat(judge(early, late)).isEqualTo(new Admission.Admitted());
    assertThat(judge(late, early)).isEqualTo(new Admission.Admitted());
    assertThat(late.active()).isEqualTo(1);

    late.raise("2");
    assertThat(judge(late, early)).isInstanceOf(Admission.Refused.class);
    assertThat(judge(early, late))
        .isEqualTo(
            new Admission.Refused(
                "the cluster is at version 2, but node 1 runs versions 1 to 2, and this node"
                    + " version 1",
                true));
    assertThat(node(OLD, "a").active()).isEqualTo(1);
  }

  @Test
  void anEmptyFolderIsClosedToTheOldReleaseBeforeAnyMessagePasses() throws IOException {
    NodeVersion raised = node(NEW, "a");
    raised.raise("2");
    assertThat(judge(node(NEW, "b"), raised)).isEqualTo(new Admission.Admitted());
    assertThat(node(NEW, "b").active()).isEqualTo(2);
    assertThatThrownBy(() -> node(OLD, "b"))
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("at version 2, and release old runs only version 1");
  }

  @Test
  void aVersionIsUsedOnlyOnceEveryConnectionHasBeenShownIt() throws IOException {
    NodeVersion node = node(NEW, "a");
    var shown = new CompletableFuture<Void>();
    node.showBy(() -> shown);
    assertThat(node.raise("2").cluster()).isEqualTo(2);
    assertThat(node.active()).isEqualTo(1);
    shown.complete(null);
    assertThat(node.active()).isEqualTo(2);
    assertThat(node.raise("1").cluster()).isEqualTo(2);
  }

  @Test
  void theUpgradeOfACopyOfTheClusterLeavesTheOriginalAsItIs() throws IOException {
    NodeVersion copy = node(NEW, "a");
    copy.raise("2");
    NodeVersion original = node(NEW, "b");
    var generation = new NodeGeneration(dir.resolve("b"), true, 0, Map.of());
    assertThat(new VersionAdmission(original, generation).judge(1, credentialsOf(copy), false))
        .isInstanceOf(Admission.Refused.class);
    assertThat(original.report().cluster()).isEqualTo(1);
  }

  @Test
  void aVersionThatTheReleaseDoesNotRunIsRefused() throws IOException {
    NodeVersion node = node(NEW, "a");
    for (String version : List.of("3", "0", "-1", "two", "99999999999")) {
      assertThatThrownBy(() -> node.raise(version)).hasMessageContaining("only versions 1 to 2");
    }
  }

  @Test
  void aFolderOfALowerVersionIsRaisedWhenItOpensAndNoSooner() throws IOException {
    node(PREVIOUS, "a").founded();
    NodeVersion node = node(Release.THIS, "a");
    assertThat(node.active()).isEqualTo(3);
    assertThat(node(PREVIOUS, "a").active()).isEqualTo(2);

    node.opened();
    assertThatThrownBy(() -> node(PREVIOUS, "a"))
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("at version 3, and release 0.2.0 runs only versions 1 to 2");
  }

  @Test
  void thisReleaseAndThePreviousRefuseEachOtherEvenOnEmptyFolders() throws IOException {
    NodeVersion previous = node(PREVIOUS, "a");
    NodeVersion current = node(Release.THIS, "b");
    for (var verdict : List.of(judge(previous, current), judge(current, previous))) {
      assertThat(verdict).isInstanceOf(Admission.Refused.class);
      assertThat(verdict.toString()).contains("the cluster is at version 3", "stop all nodes");
    }
    assertThat(previous.report().cluster()).isEqualTo(1);
  }

  private NodeVersion node(Release release, String folder) throws IOException {
    return new NodeVersion(release, Files.createDirectories(dir.resolve(folder)));
  }

  private static Admission.Verdict judge(NodeVersion node, NodeVersion peer) {
    return new VersionAdmission(node, Admission.EVERY_PEER).judge(1, credentialsOf(peer), false);
  }

  private static Bytes credentialsOf(NodeVersion node) {
    return new VersionAdmission(node, Admission.EVERY_PEER).credentialsFor(0);
  }
}
