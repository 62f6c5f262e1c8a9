package dev.piecewise.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@link HostilePeersTest} shows that the limit on strangers holds. This shows what it is. */
@Timeout(120)
class ConnectionLimiterTest {
  @Test
  void strangersLeaveTheDescriptorsThatTheDiskNeeds() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 1024 && exec \"$@\"",
                "sh",
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                ConnectionLimiterTest.class.getName())
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().readAllLines();
    assertThat(process.waitFor()).as(output.toString()).isZero();
    assertThat(output).contains("strangers: 128");
  }

  public static void main(String[] arguments) {
    List<EmbeddedChannel> strangers = Stream.generate(EmbeddedChannel::new).limit(2_000).toList();
    strangers.forEach(new ConnectionLimiter()::entered);
    System.out.println("strangers: " + strangers.stream().filter(EmbeddedChannel::isOpen).count());
  }
}
