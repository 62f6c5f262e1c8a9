package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Stage.ask;
import static dev.piecewise.runtime.Stage.tell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Ref;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large messages between two threads of a node. A number stands for a message of that size. */
class LargeMailTest {
  private static final Ref<Object> SENDER = ON_LOOP.at(0, "a");
  private static final Ref<Object> RECEIVER = ON_LOOP.at(0, "b");
  private static final long LARGE = 30 << 20;

  private final CompletableFuture<Boolean> gate = new CompletableFuture<>();
  private Stage stage;
  private Node node;

  @BeforeEach
  void start(@TempDir Path folder) {
    stage = new Stage(folder);
    var pool = new MemoryPool(2 * LARGE);
    MachineBinding puppets =
        MachineBinding.of(_ -> new Puppet(stage.heard, stage.onStart), ON_LOOP)
            .drawingOn(Map.of("pool", pool))
            .countingMail(pool, message -> message instanceof Long bytes ? bytes : 0);
    node = Node.open(stage.settings(0), Stage.CODEC, List.of(puppets));
    node.start(List.of(SENDER, RECEIVER));
  }

  @AfterEach
  void stop() {
    gate.complete(true);
    node.close();
    stage.close();
  }

  @Test
  void itCountsUntilItIsHandled() throws InterruptedException {
    tell(node, RECEIVER, _ -> gate.join());
    tell(node, SENDER, context -> context.send(RECEIVER, LARGE));
    assertThat(senderFindsRoom()).isFalse();

    tell(node, SENDER, context -> context.send(RECEIVER, "after"));
    gate.complete(true);
    stage.expect(LARGE, "after");
    assertThat(senderFindsRoom()).isTrue();
  }

  private boolean senderFindsRoom() {
    return ask(node, SENDER, context -> context.tryToReserve("pool", LARGE));
  }
}
