package dev.piecewise.runtime.net;

import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.List;

/** Gathers one thread's remote messages into a frame for each node. Not thread-safe. */
public final class Outbox {
  private static final int USUAL_FRAME_BYTES = 2048;

  /** A frame on its way to a peer. */
  record Parcel(Peer peer, ByteBuf frame) {}

  private final Network network;
  private final Encoder encoder;
  private final IntObjectMap<Parcel> open = new IntObjectHashMap<>();
  private List<Parcel> parcels = new ArrayList<>();

  Outbox(Network network, Encoder encoder) {
    this.network = network;
    this.encoder = encoder;
  }

  public void add(Envelope envelope) {
    int length = encoder.encode(envelope);
    int node = envelope.to().node();
    Parcel parcel = open.get(node);
    if (parcel == null || parcel.frame().writerIndex() >= Frames.FULL_BYTES) {
      int room = Math.max(USUAL_FRAME_BYTES, Integer.BYTES + length);
      parcel = new Parcel(network.peer(node), Frames.begin(Frames.MESSAGES, room));
      open.put(node, parcel);
      parcels.add(parcel);
    }
    parcel.frame().writeInt(length).writeBytes(encoder.array(), 0, length);
  }

  /** Hands everything to the network thread at once. */
  public void flush() {
    if (parcels.isEmpty()) {
      return;
    }
    for (Parcel parcel : parcels) {
      Frames.seal(parcel.frame());
    }
    network.dispatch(parcels);
    parcels = new ArrayList<>();
    open.clear();
  }
}
