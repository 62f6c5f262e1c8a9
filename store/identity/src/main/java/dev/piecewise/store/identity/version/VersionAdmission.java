package dev.piecewise.store.identity.version;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.Admission;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Admits a peer only if both releases run the highest version that either node knows of. A node
 * that is behind, as on an empty or old disk, stores that version before it takes any message.
 *
 * <p>The three numbers come first in the credentials of every release, so any two can say why they
 * refuse each other. A refused peer changes nothing: it may be of a copy of the cluster.
 */
public record VersionAdmission(NodeVersion version, Admission others) implements Admission {
  private static final int BYTES = 3 * Integer.BYTES;
  private static final String STOP_ALL =
      ". These releases cannot serve together: stop all nodes, and start them with the later one";

  @Override
  public Bytes credentialsFor(int peer) {
    VersionReport own = version.report();
    var out = ByteBuffer.allocate(BYTES);
    out.putInt(own.release().oldest()).putInt(own.release().newest());
    out.putInt(own.cluster());
    return Bytes.wrap(out.array()).concat(others.credentialsFor(peer));
  }

  @Override
  public Verdict judge(int peer, Bytes credentials, boolean dialled) {
    if (credentials.length() < BYTES) {
      return new Refused("its credentials are unreadable", false);
    }
    var in = ByteBuffer.wrap(credentials.unwrap());
    var theirs = new VersionReport(new Release("", in.getInt(), in.getInt()), in.getInt());
    VersionReport own = version.report();
    int known = Math.max(own.cluster(), theirs.cluster());
    if (!own.release().runs(known) || !theirs.release().runs(known)) {
      boolean shareAVersion =
          own.release().runs(theirs.release().oldest())
              || theirs.release().runs(own.release().oldest());
      return new Refused(
          "the cluster is at version %d, but node %d runs %s, and this node %s%s"
              .formatted(
                  known,
                  peer,
                  theirs.release().range(),
                  own.release().range(),
                  shareAVersion ? "" : STOP_ALL),
          true);
    }
    byte[] rest = Arrays.copyOfRange(credentials.unwrap(), BYTES, credentials.length());
    Verdict verdict = others.judge(peer, Bytes.wrap(rest), dialled);
    try {
      if (verdict instanceof Admitted) {
        version.learn(known);
      }
      return verdict;
    } catch (IOException failure) {
      return new Refused("its version cannot be stored: " + DurableFiles.explain(failure), false);
    }
  }
}
