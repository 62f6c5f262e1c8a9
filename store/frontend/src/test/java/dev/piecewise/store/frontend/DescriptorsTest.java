package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.frontend.acl.AccessControl;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@link RespServerTest} shows that the limit on clients holds. This shows what it is. */
@Timeout(120)
class DescriptorsTest {
  @Test
  void clientsLeaveTheDescriptorsThatTheDiskNeeds() throws Exception {
    assertThat(outputWith(1_024)).endsWith("clients: 256");
  }

  public static void main(String[] arguments) {
    var settings =
        new RespServerSettings(
            new InetSocketAddress(0),
            Optional.empty(),
            false,
            AccessControl.withoutUsers(_ -> false),
            (_, _) -> Optional.empty(),
            _ -> new CompletableFuture<>(),
            () -> true,
            () -> true,
            0);
    System.out.println("clients: " + settings.maxClients());
  }

  private static String outputWith(int descriptors) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n " + descriptors + " && exec \"$@\"",
                "sh",
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                DescriptorsTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.strip();
  }
}
