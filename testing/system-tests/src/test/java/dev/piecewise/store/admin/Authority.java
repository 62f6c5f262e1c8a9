package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.wire.Programs;
import dev.piecewise.runtime.net.tls.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A certificate authority in a folder, made as docs/security.md says. */
record Authority(Path folder) {

  static Authority in(Path folder) throws IOException {
    Programs.require("openssl", "openssl");
    var authority = new Authority(Files.createDirectories(folder));
    authority.openssl(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 -subj /CN=books-ca"
            + " -addext keyUsage=critical,keyCertSign -keyout ca.key -out ca.crt");
    authority.issue("node", "ec -pkeyopt ec_paramgen_curve:P-256");
    return authority;
  }

  /** Writes NAME.crt and NAME.key. Takes the kind of key, and any further options. */
  void issue(String name, String key) throws IOException {
    openssl(
        ("req -x509 -newkey %2$s -nodes -days 365 -subj /CN=%1$s -CA ca.crt -CAkey ca.key"
                + " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
                + " -keyout %1$s.key -out %1$s.crt")
            .formatted(name, key));
  }

  void openssl(String arguments) throws IOException {
    Process process =
        new ProcessBuilder(("openssl " + arguments).split(" ", -1))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
  }

  Path file(String name) {
    return folder.resolve(name);
  }

  String trustFlag() {
    return "--tls-ca-cert-file=" + file("ca.crt");
  }

  Tls tls(String certificate, String key) {
    return Tls.of(file(certificate), file(key), file("ca.crt"));
  }
}
