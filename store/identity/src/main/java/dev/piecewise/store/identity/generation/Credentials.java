package dev.piecewise.store.identity.generation;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Admission;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a node shows a peer in its hello. Addresses are hashes, as in {@link PeerAddresses}.
 *
 * @param address the sender's own
 * @param standing what the sender's topology has under the receiver's id
 * @param receiverAddress where it has that member, or 0
 * @param described the sender's description, until its topology has the sender at {@code address}
 */
record Credentials(
    GenerationState state,
    int address,
    Standing standing,
    int receiverAddress,
    Map<Integer, Integer> described) {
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
    out.put((byte) described.size());
    described.forEach((id, value) -> out.putInt(id).putInt(value));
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
      return in.hasRemaining()
          ? Optional.empty()
          : Optional.of(new Credentials(state, address, standing, receiverAddress, described));
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
