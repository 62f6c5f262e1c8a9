package dev.piecewise.runtime.net.tls;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up a node's renewed TLS files, and logs it when they need renewal. */
public final class CertificateWatch {
  private static final Logger log = LoggerFactory.getLogger(CertificateWatch.class);
  private static final Duration NOTICE = Duration.ofDays(14);
  private static final Duration REPEAT = Duration.ofHours(1);

  private final Tls tls;
  private Instant logged = Instant.MIN;

  private CertificateWatch(Tls tls) {
    this.tls = tls;
  }

  /** For as long as the process lives. */
  public static void start(Tls tls) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("tls").factory())
            .scheduleWithFixedDelay(new CertificateWatch(tls)::look, 1, 1, TimeUnit.SECONDS);
  }

  private void look() {
    try {
      tls.refresh();
      logExpiryOf(tls.firstToExpire(), Instant.now());
    } catch (RuntimeException failure) {
      log.error("Cannot look at the TLS files.", failure);
    }
  }

  private void logExpiryOf(X509Certificate certificate, Instant now) {
    Instant end = certificate.getNotAfter().toInstant();
    Duration life = Duration.between(certificate.getNotBefore().toInstant(), end);
    boolean isDue = now.isAfter(logged.plus(REPEAT));
    if (now.isAfter(end) && (isDue || !logged.isAfter(end))) {
      log.error(
          "The TLS certificate {} expired at {}, so nobody can connect. Renew its file.",
          certificate.getSubjectX500Principal(),
          end);
      logged = now;
    } else if (isDue && now.plus(NOTICE).isAfter(end) && now.plus(life.dividedBy(3)).isAfter(end)) {
      log.warn(
          "The TLS certificate {} expires at {}. Renew its file.",
          certificate.getSubjectX500Principal(),
          end);
      logged = now;
    }
  }
}
