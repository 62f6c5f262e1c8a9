package dev.piecewise.store.server.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** B397. */
@Timeout(30)
class WitnessAccessTest {
  private static final String FOUNDING = "0123456789abcdef";

  @TempDir Path data;
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private WitnessFolder witness;
  private WitnessAccess access;

  @BeforeEach
  void claim() throws IOException {
    witness = new WitnessFolder(data.resolve("witness"), FOUNDING);
    witness.reserve(0);
    access = new WitnessAccess(data, FOUNDING, Duration.ofMillis(200));
  }

  @Test
  void anOperationThatHangsForEverHoldsUpLaterOnesOnlyForAWhile() throws Exception {
    var hung = access.submit("witness", _ -> release.join());
    try {
      assertThat(hung.handle((_, failure) -> WitnessAccess.explain(failure)).get())
          .isEqualTo("its file system does not answer");
      while (!access.submit("witness", WitnessFolder::isClaimed).exceptionally(_ -> false).get()) {
        TimeUnit.MILLISECONDS.sleep(10);
      }
    } finally {
      release.complete(null);
    }
  }

  @Test
  void aWriteThatWakesAfterItsTimeoutLeavesNoRecord() throws Exception {
    var began = new CompletableFuture<Void>();
    var ended = new CompletableFuture<Void>();
    WitnessAccess.Operation<?> write =
        folder -> {
          began.complete(null);
          release.join();
          try {
            return folder.write(0, 1, Bytes.of("late"));
          } finally {
            ended.complete(null);
          }
        };
    while (!began.isDone()) {
      access.submit("witness", write).exceptionally(_ -> null).get();
    }
    release.complete(null);
    ended.get();

    assertThat(witness.latestName().index()).isZero();
  }

  @Test
  void oneThatHangsInItsRenameLosesItsDraftToTheNextTry() throws IOException {
    var name = new WitnessFile.Name(FOUNDING, 0, 1);
    Path draft = Files.createFile(witness.path().resolve(name + "." + "0".repeat(36) + ".draft"));
    witness.write(0, 1, Bytes.of("again"));

    assertThat(draft).doesNotExist();
  }
}
