package dev.piecewise.runtime.net.tls;

import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's certificate, and the authorities that it trusts. Thread-safe.
 *
 * <p>It checks the other side's chain and not its name. Peers and operators go on to prove the
 * cluster's secret over a key that is exported from the session, which no holder of another
 * certificate can relay.
 */
public final class Tls {
  private static final Logger log = LoggerFactory.getLogger(Tls.class);
  private static final char[] NO_PASSWORD = {};
  private static final int MOST_HANDSHAKE_BYTES = 256 << 10;

  /** This side of a connection. */
  public enum Role {
    DIALLER,
    /** It demands a certificate. */
    PEER_LISTENER,
    CLIENT_LISTENER
  }

  private volatile SSLContext context;

  /**
   * As they were last read: the authorities, and then the certificate and the key if there are any.
   */
  private List<PemFile> files;

  private String problem = "";

  private Tls(List<Path> paths) {
    files = paths.stream().map(PemFile::read).toList();
    context = contextOf(files);
  }

  /**
   * For a node.
   *
   * @throws IllegalArgumentException unless two nodes with these files could connect
   */
  public static Tls of(Path certificate, Path key, Path authorities) {
    return new Tls(List.of(authorities, certificate, key));
  }

  /** For a client, which shows no certificate. */
  public static Tls trusting(Path authorities) {
    return new Tls(List.of(authorities));
  }

  /**
   * Has later connections use the files as they are now. Blocks. Bad ones are logged and not used.
   */
  public synchronized void refresh() {
    try {
      List<PemFile> now = files.stream().map(PemFile::path).map(PemFile::read).toList();
      if (!now.equals(files)) {
        context = contextOf(now);
        files = now;
        log.info("New connections use the changed TLS files.");
      }
      problem = "";
    } catch (IllegalArgumentException failure) {
      if (!failure.getMessage().equals(problem)) {
        problem = failure.getMessage();
        log.warn("Keeping the earlier TLS files, since {}.", problem);
      }
    }
  }

  /** Among this node's chain and the authority that lasts longest, as they are in use. */
  public synchronized X509Certificate firstToExpire() {
    Comparator<X509Certificate> byEnd = Comparator.comparing(X509Certificate::getNotAfter);
    var needed = new ArrayList<>(files.get(1).certificates());
    needed.add(Collections.max(files.getFirst().certificates(), byEnd));
    return Collections.min(needed, byEnd);
  }

  /** It goes before every handler that reads or writes. */
  public ChannelHandler newHandler(Role role) {
    return new TlsHandler(newEngine(context, role), role);
  }

  /** Blocks for the handshake, within the socket's timeout. */
  public Socket secure(Socket connected, Role role) throws IOException {
    var socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(connected, null, connected.getPort(), true);
    socket.setUseClientMode(role == Role.DIALLER);
    socket.setNeedClientAuth(role == Role.PEER_LISTENER);
    socket.startHandshake();
    return socket;
  }

  public SSLContext context() {
    return context;
  }

  private static SSLEngine newEngine(SSLContext context, Role role) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(role == Role.DIALLER);
    engine.setNeedClientAuth(role == Role.PEER_LISTENER);
    return engine;
  }

  private static SSLContext contextOf(List<PemFile> files) {
    try {
      KeyStore trusted = emptyStore();
      for (X509Certificate authority : files.getFirst().certificates()) {
        trusted.setCertificateEntry("authority " + trusted.size(), authority);
      }
      KeyStore own = emptyStore();
      if (files.size() > 1) {
        List<X509Certificate> chain = files.get(1).certificates();
        PrivateKey key = files.get(2).privateKeyFor(chain.getFirst());
        own.setKeyEntry("node", key, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
      }
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      var keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(own, NO_PASSWORD);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      if (files.size() > 1) {
        connectToItself(context);
      }
      return context;
    } catch (GeneralSecurityException | IOException failure) {
      throw new IllegalArgumentException(
          ("no peer would accept these TLS files: the certificate must be current, be for both"
                  + " servers and clients, lead to one in %s, and have that key (%s)")
              .formatted(files.getFirst(), failure.getMessage()),
          failure);
    }
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  /**
   * A handshake in memory finds every mistake now, and loads the code before a peer waits for it.
   */
  private static void connectToItself(SSLContext context) throws SSLException {
    SSLEngine dialler = newEngine(context, Role.DIALLER);
    SSLEngine listener = newEngine(context, Role.PEER_LISTENER);
    dialler.beginHandshake();
    listener.beginHandshake();
    var forth = ByteBuffer.allocate(MOST_HANDSHAKE_BYTES);
    var back = ByteBuffer.allocate(MOST_HANDSHAKE_BYTES);
    while (step(dialler, back, forth) + step(listener, forth, back) > 0) {
      // Until neither has more to read or to say.
    }
  }

  private static int step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws SSLException {
    var plain = ByteBuffer.allocate(engine.getSession().getApplicationBufferSize());
    int read = engine.unwrap(in.flip(), plain).bytesConsumed();
    in.compact();
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    return read + engine.wrap(plain.flip(), out).bytesProduced();
  }
}
