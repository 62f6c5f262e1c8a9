package dev.piecewise.store.server.witness;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.io.IOException;
import java.util.Optional;

/** Writes and reads the record by which a former witness names its successor. */
public record WitnessForwarding(Codec codec) {
  /** No cluster changes its witness this often between a backup and its restore. */
  public static final int MOST_HOPS = 16;

  /**
   * Carries out a {@link Witness.Forward} for a node of this generation.
   *
   * @return the successor that the folder names now
   */
  String leave(String location, WitnessFolder folder, long generation, WitnessRecord record)
      throws IOException {
    WitnessFile latest = folder.latest();
    WitnessFile.Name name = latest.name();
    boolean isInUse = name.generation() > generation;
    if (latest.kind() == WitnessFile.Kind.RESERVED) {
      return Witness.NONE;
    } else if (latest.kind() == WitnessFile.Kind.RECORD) {
      var before = (WitnessRecord) codec.decode(latest.payload().unwrap());
      if (before.isAfterLeaving(location)) {
        return before.topology().witness();
      }
      isInUse |=
          name.generation() == generation && before.topology().epoch() > record.topology().epoch();
    }
    WitnessRecord next = record.after(name.index());
    if (isInUse
        || folder
            .write(name.generation(), next.position(), Bytes.wrap(codec.encode(next)))
            .isPresent()) {
      throw new IOException(folder.path() + " has a later record than the directory");
    }
    return record.topology().witness();
  }

  /** Empty unless the cluster has gone on from this location to another witness. */
  public Optional<String> successorOf(String location, WitnessFolder folder) throws IOException {
    return recordIn(folder).flatMap(record -> record.successorOf(location));
  }

  /** Empty if the latest file is only a claim. */
  public Optional<WitnessRecord> recordIn(WitnessFolder folder) throws IOException {
    return Optional.of(folder.latest())
        .filter(latest -> latest.kind() == WitnessFile.Kind.RECORD)
        .map(latest -> (WitnessRecord) codec.decode(latest.payload().unwrap()));
  }
}
