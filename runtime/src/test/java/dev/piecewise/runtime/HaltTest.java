package dev.piecewise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.runtime.codec.Codec;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltTest {
  /** A program whose machine asks for a disk that it was not given. */
  static final class Program implements Machine<Object> {
    public static void main(String[] arguments) throws InterruptedException {
      var face = Interface.of("saver", String.class);
      var peers = Map.of(0, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (var node =
          Node.open(
              new NodeSettings("test", 0, Path.of(arguments[0]), peers),
              Codec.of(List.of(face), List.of()),
              List.of(MachineBinding.of(_ -> new Program(), face)))) {
        node.start(List.of(face.at(0)));
        Thread.sleep(Duration.ofMinutes(1));
      }
    }

    @Override
    public void start(Context context) {
      context.disk().sync("synced");
    }

    @Override
    public void receive(Object message, Context context) {}
  }

  @Test
  void aProgramThatLogsNothingIsToldWhyItHalts(@TempDir Path data) throws Exception {
    Process program =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName(),
                data.toString())
            .start();
    assertThat(new String(program.getErrorStream().readAllBytes(), UTF_8))
        .contains("this process halts", "bound without storage: see MachineBinding.storing");
    assertThat(program.waitFor()).isOne();
  }
}
