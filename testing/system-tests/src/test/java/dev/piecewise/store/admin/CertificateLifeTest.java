package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.bugs.Bugs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CertificateLifeTest {
  @TempDir Path dir;

  @Test
  void theLogWarnsOfAnExpiryAndStatusNamesARefusedCertificate() throws Exception {
    var authority = Authority.in(dir.resolve("tls"));
    Files.writeString(authority.file("index"), "");
    Files.writeString(
        authority.file("ca.cnf"),
        """
        [ca]
        default_ca=c
        [c]
        database=index
        new_certs_dir=.
        rand_serial=yes
        default_md=sha256
        policy=p
        [p]
        commonName=supplied
        """);
    authority.openssl("req -new -key node.key -subj /CN=node -out node.csr");
    authority.openssl(
        "ca -batch -notext -config ca.cnf -cert ca.crt -keyfile ca.key -in node.csr -out node.crt"
            + " -startdate 200101000000Z -enddate "
            + OffsetDateTime.now(ZoneOffset.UTC)
                .plusDays(2)
                .format(DateTimeFormatter.ofPattern("yyMMddHHmmss'Z'")));
    try (var cluster =
        TestCluster.start(
            dir.resolve("c"),
            1,
            1,
            authority.trustFlag(),
            "--tls-cert-file=" + authority.file("node.crt"),
            "--tls-key-file=" + authority.file("node.key"))) {
      cluster.await("the log warns", _ -> cluster.log(0).contains("CN=node expires at"));
      Files.copy(
          Authority.in(dir.resolve("other")).file("ca.crt"),
          authority.file("ca.crt"),
          StandardCopyOption.REPLACE_EXISTING);
      Process status =
          VerbProcess.of("status", "--dir=" + dir.resolve("c")).redirectErrorStream(true).start();
      assertThat(status.inputReader().readAllAsString())
          .contains("Node 0 runs, but its certificate");
    }
  }

  @Test
  void aNodeThatWaitsForItsPeersTakesUpRenewedFiles() throws Exception {
    var authority = Authority.in(dir.resolve("tls"));
    int port = Ports.freeFor(4);
    Path log = dir.resolve("log");
    Process node =
        VerbProcess.of(
                "node",
                "--cluster=c",
                "--shards=1",
                "--id=0",
                "--witnesses=127.0.72.1:" + port,
                "--member=127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1),
                "--member=127.0.0.1:%d,127.0.0.1:%d".formatted(port + 2, port + 3),
                "--data=" + dir.resolve("data"),
                authority.trustFlag(),
                "--tls-cert-file=" + authority.file("node.crt"),
                "--tls-key-file=" + authority.file("node.key"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      while (!Files.readString(log).contains("changed TLS files")) {
        assertThat(node.isAlive()).as(Files.readString(log)).isTrue();
        Files.writeString(authority.file("ca.crt"), "\n", StandardOpenOption.APPEND);
        Thread.sleep(200);
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void theGuidesCertificatesPassAStrictCheck() throws Exception {
    var authority = Authority.in(dir);
    String guide = Files.readString(Bugs.root().resolve("docs/security.md")).replace("\\\n", "");
    for (String line : guide.lines().filter(it -> it.startsWith("openssl ")).toList()) {
      authority.openssl(line.replaceAll("^openssl |#.*", "").strip().replaceAll(" +", " "));
    }
    authority.openssl("verify -x509_strict -CAfile ca.crt node.crt");
  }
}
