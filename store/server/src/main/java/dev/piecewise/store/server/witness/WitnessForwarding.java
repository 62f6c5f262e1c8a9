package dev.piecewise.store.server.witness;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.io.IOException;
import java.util.Optional;

/** Reads the record by which a former witness names its successor. */
public record WitnessForwarding(Codec codec) {
  /** No cluster changes its witness this often between a backup and its restore. */
  public static final int MOST_HOPS = 16;

  /** Empty unless the cluster has gone on from this location to another witness. */
  public Optional<String> successorOf(String location, WitnessFolder folder) throws IOException {
    WitnessFile latest = folder.latest();
    if (latest.kind() != WitnessFile.Kind.RECORD) {
      return Optional.empty();
    }
    var record = (WitnessRecord) codec.decode(latest.payload().unwrap());
    return Optional.of(record.topology().witness())
        .filter(named -> !named.equals(location) && !named.equals(Witness.NONE));
  }
}
