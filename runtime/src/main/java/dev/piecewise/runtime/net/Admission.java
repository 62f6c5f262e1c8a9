package dev.piecewise.runtime.net;

import dev.piecewise.machine.Bytes;

/**
 * The application's say in which peers of its own cluster a node talks to. Each hello carries
 * credentials, and no message passes until each side has admitted the other's. Any thread may call
 * it.
 */
public interface Admission {
  int MOST_BYTES = 512;

  Admission EVERY_PEER =
      new Admission() {
        @Override
        public Bytes credentialsFor(int peer) {
          return Bytes.EMPTY;
        }

        @Override
        public Verdict judge(int peer, Bytes credentials, boolean dialled) {
          return new Admitted();
        }
      };

  sealed interface Verdict {}

  record Admitted() implements Verdict {}

  /**
   * The connection is closed.
   *
   * @param reason a clause for the log
   * @param answered whether a peer that has dialled gets this node's credentials first
   */
  record Refused(String reason, boolean answered) implements Verdict {}

  /** At most {@link #MOST_BYTES}. */
  Bytes credentialsFor(int peer);

  /**
   * Asked again whenever either side calls {@link Network#reviewPeers}.
   *
   * @param dialled whether this node has made the connection
   */
  Verdict judge(int peer, Bytes credentials, boolean dialled);
}
