package dev.piecewise.store.admin;

import dev.piecewise.store.backup.BackupManifest;
import dev.piecewise.store.node.ClusterConfig.Member;
import dev.piecewise.store.node.Connectivity;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags for where a node listens, and whom it lets in. */
final class ListenOptions {
  static final String LOGINS_UNKNOWN =
      "the backup does not say whether clients had to log in: give --secure if they did, or"
          + " --insecure to serve its data to all";

  @Option(
      names = "--listen",
      paramLabel = "CLIENT,PEER",
      description =
          "The addresses to bind, such as 0.0.0.0:7400,0.0.0.0:7900. Default: those by which others"
              + " know this node.")
  private String listen;

  @Mixin private TlsOptions tls;

  /**
   * Keeps other users of the machine out. It is off on loopback, so that a trial needs no password.
   * Turn it on where that machine is shared. See journal/users.md.
   */
  @Option(
      names = "--secure",
      description = "Serves only clients that log in. That is the default beyond loopback.")
  private boolean secure;

  /**
   * Saves the certificates and the CPU that TLS takes. It is off since anyone on the network could
   * then change all data. Turn it on only on a network that is trusted. See journal/tls.md.
   */
  @Option(
      names = "--insecure",
      description =
          "Beyond loopback, allows a node without TLS, and a default user with no password.")
  private boolean insecure;

  Connectivity applyTo(Connectivity described) {
    Connectivity own = tls.forNode(secure ? described.secured() : described);
    if (listen == null) {
      return own;
    }
    Member bound = Exit.onBadInput(() -> NodeCommand.member(listen, false));
    return own.listeningAt(bound.client(), bound.peer());
  }

  /** Ends the verb if this node would open a backup to all that may have needed logins. */
  void requireLoginsOf(BackupManifest backup, Connectivity own, Member self) {
    boolean isOpen = !own.secure() && (insecure || own.isOnlyOnLoopback(self));
    if (isOpen && Boolean.TRUE.equals(backup.needsLogins())) {
      throw new Exit(
          Exit.BAD_INPUT,
          "the backup's cluster needed logins, and this node would be open to all: give --secure,"
              + " now and at each start.");
    } else if (isOpen && backup.needsLogins() == null && !insecure) {
      throw new Exit(Exit.BAD_INPUT, LOGINS_UNKNOWN + ". Each start needs --secure too.");
    }
  }

  /** Waits until the node has its addresses, and ends the verb unless it may listen there. */
  Connectivity approve(Connectivity own, Member self) throws InterruptedException {
    Provisioning.awaitOwnName(own.clientListenerOf(self));
    Provisioning.awaitOwnName(own.peerListenerOf(self));
    return insecure ? own : own.safeFor(self);
  }
}
