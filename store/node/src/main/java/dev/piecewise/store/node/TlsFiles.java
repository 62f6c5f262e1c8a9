package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.runtime.net.tls.Tls;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The absolute paths of a process's PEM files.
 *
 * @param certFile with any intermediate authorities. It and the key are null for a client
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TlsFiles(String certFile, String keyFile, String caCertFile) {
  private static final Map<TlsFiles, Tls> LOADED = new ConcurrentHashMap<>();

  public TlsFiles {
    ClusterConfig.require(caCertFile != null, "TLS needs --tls-ca-cert-file");
    ClusterConfig.require(
        (certFile == null) == (keyFile == null), "--tls-cert-file and --tls-key-file go together");
  }

  /**
   * Reads them once in a process.
   *
   * @throws IllegalArgumentException if they are not fit for a node
   */
  public Tls forNode() {
    ClusterConfig.require(
        certFile != null, "a node's TLS needs --tls-cert-file and --tls-key-file");
    return LOADED.computeIfAbsent(
        this, _ -> Tls.of(Path.of(certFile), Path.of(keyFile), Path.of(caCertFile)));
  }

  /**
   * For a command that runs while the authorities change.
   *
   * @throws IllegalArgumentException if the file is unfit. Then the earlier ones stay
   */
  public void reloadForClient() {
    LOADED.put(new TlsFiles(null, null, caCertFile), Tls.trusting(Path.of(caCertFile)));
  }

  /** An operator need not be able to read a node's key. */
  public Tls forClient() {
    Tls ofThisNode = LOADED.get(this);
    return ofThisNode != null
        ? ofThisNode
        : LOADED.computeIfAbsent(
            new TlsFiles(null, null, caCertFile), _ -> Tls.trusting(Path.of(caCertFile)));
  }
}
