package dev.piecewise.checker;

import java.nio.file.Path;
import java.util.ServiceLoader;

/**
 * For the checker's own use: what carries out this package's declarations. The searches depend on
 * this package, so it finds them as a service.
 */
public interface CheckEngine {
  Result run(Check check, Options options);

  /** With {@code stored}, it overlooks the fields that records have gained or lost. */
  Replay replay(Check check, Path trace, Options options, boolean stored);

  /** See {@link Plan#verify}. */
  String verify(Plan plan);

  static CheckEngine get() {
    final class Holder {
      static final CheckEngine ENGINE =
          ServiceLoader.load(CheckEngine.class, CheckEngine.class.getClassLoader())
              .findFirst()
              .orElseThrow(
                  () -> new IllegalStateException("the checker's META-INF/services are missing"));
    }
    return Holder.ENGINE;
  }
}
