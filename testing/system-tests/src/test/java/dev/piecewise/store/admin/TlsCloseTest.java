package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.runtime.net.tls.Tls;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsCloseTest {
  @TempDir Path dir;

  @Test
  void aClientThatSendsOnlyACloseNotifyGetsItsRepliesAndThenTheEnd() throws Exception {
    var authority = Authority.in(dir.resolve("tls"));
    try (var cluster =
            TestCluster.start(
                dir.resolve("c"),
                1,
                1,
                authority.trustFlag(),
                "--tls-cert-file=" + authority.file("node.crt"),
                "--tls-key-file=" + authority.file("node.key"));
        var withoutFin =
            new Socket(InetAddress.ofLiteral("127.0.0.1"), cluster.port(0)) {
              @Override
              public void shutdownOutput() {}
            };
        Socket tls =
            Tls.trusting(authority.file("ca.crt"))
                .context()
                .getSocketFactory()
                .createSocket(withoutFin, "127.0.0.1", cluster.port(0), true)) {
      tls.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
      tls.getOutputStream().write("INCR a\r\n".repeat(20).getBytes(US_ASCII));
      tls.shutdownOutput();

      assertThat(new String(tls.getInputStream().readAllBytes(), US_ASCII)).hasLineCount(20);
    }
  }
}
