package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.Verb;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFilesTest {
  @TempDir Path dir;

  @Test
  void keysAreReadInEveryUsualForm() throws IOException {
    var authority = Authority.in(dir.resolve("with space"));
    authority.issue("rsa", "rsa:2048");
    authority.issue("edwards", "ed25519");
    assertThat(authority.tls("edwards.crt", "edwards.key")).isNotNull();
    for (String name : List.of("node", "rsa")) {
      authority.openssl("pkey -traditional -in %s.key -out old.key".formatted(name));
      String both =
          Files.readString(authority.file("old.key"))
              + Files.readString(authority.file(name + ".crt"));
      Files.writeString(authority.file("both.pem"), "\uFEFF" + both.replace("\n", "\r\n"));
      assertThat(authority.tls("both.pem", "both.pem")).isNotNull();
    }
  }

  @Test
  void eachMistakeIsNamedAtTheStart() throws IOException {
    var authority = Authority.in(dir);
    Authority.in(dir.resolve("other"));
    authority.issue("server", "ed25519 -addext extendedKeyUsage=serverAuth");
    authority.openssl("pkey -aes128 -passout pass:secret -in node.key -out locked.key");
    assertThatThrownBy(() -> authority.tls("node.crt", "locked.key"))
        .hasMessageContaining("passphrase");
    assertThatThrownBy(() -> authority.tls("node.key", "node.crt"))
        .hasMessageContaining("has no certificate");
    assertThatThrownBy(() -> authority.tls("node.crt", "none"))
        .hasMessageContaining("does not exist");
    for (String pair : List.of("node other/node", "other/node other/node", "server server")) {
      String[] names = pair.split(" ", -1);
      assertThatThrownBy(() -> authority.tls(names[0] + ".crt", names[1] + ".key"))
          .hasMessageContaining("no peer would accept");
    }
  }

  @Test
  void beyondLoopbackANodeNeedsTlsAndLogins() throws IOException {
    int port = Ports.freeFor(1);
    var self = Ports.member(0, port, false);
    Object[] node = {
      "node",
      "--cluster=c",
      "--shards=1",
      "--id=0",
      "--data",
      dir.resolve("data"),
      "--member=" + self.client() + "," + self.peer()
    };
    Verb.run(node, "--listen=0.0.0.0:" + port + "," + self.peer()).isRefused("--insecure");
    Verb.run(node, "--listen=" + self.client() + ",0.0.0.0:" + self.peer().port())
        .isRefused("--insecure");
    Verb.run(node, "--tls-ca-cert-file=ca.crt").isRefused("--tls-cert-file");

    Connectivity tls = Connectivity.PLAIN.withTls(new TlsFiles("a", "b", "c"));
    assertThat(tls.safeFor(self).secure()).isFalse();
    assertThat(tls.listeningAt(new Address("0.0.0.0", port), null).safeFor(self).secure()).isTrue();
  }
}
