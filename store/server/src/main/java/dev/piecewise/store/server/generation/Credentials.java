package dev.piecewise.store.server.generation;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Admission;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a node shows a peer in its hello. Addresses are hashes, as in {@link PeerAddresses}.
 *
 * <p>The last three components travel among the described addresses, as halves under negative ids.
 * Release 0.1.0 ignores those, and would refuse a longer hello, so they need no cluster version.
 *
 * @param address the sender's own
 * @param standing what the sender's topology has under the receiver's id
 * @param receiverAddress where it has that member, or 0
 * @param described the sender's description, until its topology has the sender at {@code address}
 * @param receiverSerial that of the receiver's latest start, by {@link PeerStarts}
 * @param membershipEpoch see {@link Membership#epoch}
 * @param earlierSerials its earlier ones, latest first. Only those are sent that have room
 */
record Credentials(
    GenerationState state,
    int address,
    Standing standing,
    int receiverAddress,
    Map<Integer, Integer> described,
    long receiverSerial,
    long membershipEpoch,
    List<Long> earlierSerials) {
  private static final int SERIAL_ID = -2;
  private static final int EPOCH_ID = -4;
  private static final int FIRST_EARLIER_ID = -6;

  enum Standing {
    NO_TOPOLOGY,
    MEMBER,
    REMOVED,
    NOT_LISTED
  }

  Bytes encode() {
    var out = ByteBuffer.allocate(Admission.MOST_BYTES);
    GenerationCodec.write(state, out);
    out.putInt(address).put((byte) standing.ordinal()).putInt(receiverAddress);
    var entries = new TreeMap<>(described);
    putHalves(entries, SERIAL_ID, receiverSerial);
    putHalves(entries, EPOCH_ID, membershipEpoch);
    while (entries.size() > PeerAddresses.MOST_NODES) {
      // The addresses are only a sample.
      entries.pollLastEntry();
    }
    for (int index = 0; index < earlierSerials.size(); index++) {
      putHalves(entries, earlierId(index), earlierSerials.get(index));
      if (entries.size() > PeerAddresses.MOST_NODES) {
        removeHalves(entries, earlierId(index));
        break;
      }
    }
    out.put((byte) entries.size());
    entries.forEach((id, value) -> out.putInt(id).putInt(value));
    return Bytes.wrap(Arrays.copyOf(out.array(), out.position()));
  }

  /** Empty if the bytes are malformed. */
  static Optional<Credentials> decode(Bytes bytes) {
    var in = ByteBuffer.wrap(bytes.unwrap());
    try {
      GenerationState state = GenerationCodec.read(in);
      int address = in.getInt();
      Standing standing =
          Standing.values()[GenerationCodec.countIn(in, Standing.values().length - 1)];
      int receiverAddress = in.getInt();
      var described = new TreeMap<Integer, Integer>();
      for (int left = GenerationCodec.countIn(in, PeerAddresses.MOST_NODES); left > 0; left--) {
        described.put(in.getInt(), in.getInt());
      }
      long serial = removeHalves(described, SERIAL_ID);
      long epoch = removeHalves(described, EPOCH_ID);
      var earlier = new ArrayList<Long>();
      for (long next; (next = removeHalves(described, earlierId(earlier.size()))) != 0; ) {
        earlier.add(next);
      }
      return in.hasRemaining()
          ? Optional.empty()
          : Optional.of(
              new Credentials(
                  state, address, standing, receiverAddress, described, serial, epoch, earlier));
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static int earlierId(int index) {
    return FIRST_EARLIER_ID - 2 * index;
  }

  private static void putHalves(Map<Integer, Integer> entries, int id, long value) {
    int[] halves = {(int) (value >>> Integer.SIZE), (int) value};
    for (int half = 0; half < halves.length; half++) {
      if (halves[half] != 0) {
        entries.put(id + half, halves[half]);
      }
    }
  }

  private static long removeHalves(Map<Integer, Integer> entries, int id) {
    long high = entries.getOrDefault(id, 0);
    long low = Integer.toUnsignedLong(entries.getOrDefault(id + 1, 0));
    entries.remove(id);
    entries.remove(id + 1);
    return (high << Integer.SIZE) | low;
  }
}
