package dev.piecewise.store.admin;

import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.TlsFiles;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The flags that name PEM files. */
final class TlsOptions {
  private static final String VARIABLE = "PIECEWISE_TLS_CA_CERT_FILE";

  @Option(
      names = "--tls-cert-file",
      paramLabel = "FILE",
      description = "A node's certificate, for clients and peers, then any intermediate ones.")
  private Path certificate;

  @Option(names = "--tls-key-file", paramLabel = "FILE", description = "Its private key.")
  private Path key;

  @Option(
      names = "--tls-ca-cert-file",
      paramLabel = "FILE",
      description =
          "The authorities that sign the nodes' certificates. --connect needs only this, and takes"
              + " PIECEWISE_TLS_CA_CERT_FILE by default. A local cluster remembers what up was"
              + " given.")
  private Path authorities;

  /** Ends the verb if the files, given or described, are not fit for a node. */
  Connectivity forNode(Connectivity described) {
    return Exit.onBadInput(
        () -> {
          Connectivity own =
              certificate == null && key == null && authorities == null
                  ? described
                  : described.withTls(
                      new TlsFiles(text(certificate), text(key), text(authorities)));
          var _ = own.nodeTls();
          return own;
        });
  }

  Connectivity forClient() {
    String variable = System.getenv().getOrDefault(VARIABLE, "");
    Path file = authorities == null && !variable.isEmpty() ? Path.of(variable) : authorities;
    return file == null && certificate == null && key == null
        ? Connectivity.PLAIN
        : Connectivity.PLAIN.withTls(Exit.onBadInput(() -> new TlsFiles(null, null, text(file))));
  }

  private static String text(Path file) {
    return file == null ? null : file.toAbsolutePath().toString();
  }
}
