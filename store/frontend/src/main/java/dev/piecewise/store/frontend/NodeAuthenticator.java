package dev.piecewise.store.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Endpoints;
import java.util.Optional;

/** Shows an operator that it has reached a node, and no stranger, before it sends its token. */
@FunctionalInterface
public interface NodeAuthenticator {
  /** Empty unless an operator made the challenge for this very connection. */
  Optional<String> prove(Bytes challenge, Endpoints connection);
}
