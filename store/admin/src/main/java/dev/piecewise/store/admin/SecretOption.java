package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The flag that names a cluster's secret. */
public class SecretOption {
  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "The cluster's secret, which nodes and changes to the cluster need. Default: the file"
              + " that PIECEWISE_SECRET_FILE names, or else the one that up drew in the cluster's"
              + " folder.")
  private Path file;

  /** The file that the flag names, or else the environment. */
  public Optional<SecretFile> givenSecret() {
    return Optional.ofNullable(file).map(SecretFile::new).or(SecretFile::inEnvironment);
  }

  /** Ends the verb if there is none. */
  ClusterSecret secret() {
    return requireFile().read();
  }

  /** See {@link SecretFile#readToServe}. */
  ClusterSecret secretToServe() {
    return requireFile().readToServe();
  }

  private SecretFile requireFile() {
    return givenSecret()
        .orElseThrow(
            () ->
                new Exit(
                    Exit.BAD_INPUT,
                    "name the cluster's secret with --secret-file or PIECEWISE_SECRET_FILE; for a"
                        + " new cluster, make one with (umask 077; head -c 32 /dev/urandom > FILE)"
                        + " and copy it to every machine."));
  }
}
