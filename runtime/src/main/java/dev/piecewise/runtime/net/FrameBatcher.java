package dev.piecewise.runtime.net;

import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.EnvelopeBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers one thread's remote messages into a frame for each node. They are encoded into arrays
 * that it reuses, and each frame takes one of Netty's buffers only as it leaves. Not thread-safe.
 */
public final class FrameBatcher {
  /** A peer's limit counts only what is flushed, and one turn can send a large value many times. */
  private static final int MOST_GATHERED_BYTES = 4 << 20;

  private static final int MOST_SPARES = 64;

  /** A frame on its way to a peer. */
  record OutboundFrame(Peer peer, ByteBuf frame) {}

  /** What will be one frame. */
  private record Batch(Peer peer, EnvelopeBuffer messages) {}

  private final Network network;
  private final LinkThread thread;
  private final ArrayDeque<EnvelopeBuffer> spares = new ArrayDeque<>();

  /** Each peer's last batch. */
  private final IntObjectMap<Batch> open = new IntObjectHashMap<>(32);

  private final List<Batch> batches = new ArrayList<>();
  private long gatheredBytes;

  FrameBatcher(Network network, LinkThread thread) {
    this.thread = thread;
    this.network = network;
  }

  /** An outbox for another thread, whose messages this one can {@link #takeOver}. */
  public FrameBatcher newBranch() {
    return new FrameBatcher(network, thread);
  }

  /** Moves a branch's messages here, so that they share this one's frames and writes. */
  public void takeOver(FrameBatcher branch) {
    gatheredBytes += branch.gatheredBytes;
    for (Batch theirs : branch.batches) {
      Batch ours = open.get(theirs.peer().node());
      if (ours != null
          && ours.messages().length() + theirs.messages().length() <= Frames.FULL_BYTES) {
        ours.messages().addAll(theirs.messages());
        branch.recycle(theirs.messages());
      } else {
        begin(theirs);
        branch.recycle(takeSpare());
      }
    }
    branch.forgetBatches();
  }

  public void add(Envelope envelope) {
    if (!network.isPaced(envelope.message()) || !thread.pacer().holdsBack(envelope)) {
      addNow(envelope);
    }
  }

  void addNow(Envelope envelope) {
    int node = envelope.to().node();
    if (!network.admits(node, envelope.to()) || !network.maySend(envelope.message())) {
      return;
    }
    Batch batch = open.get(node);
    if (batch != null && batch.messages().length() < Frames.FULL_BYTES) {
      gatheredBytes += batch.messages().add(envelope);
    } else if (hasRoomFor(node)) {
      EnvelopeBuffer messages = takeSpare();
      gatheredBytes += messages.add(envelope);
      begin(new Batch(network.peer(node), messages));
    } else {
      network.count(Network.DROPPED_FOR_SLOW_PEER);
    }
  }

  private boolean hasRoomFor(int node) {
    if (gatheredBytes >= MOST_GATHERED_BYTES) {
      flush();
    }
    return network.peer(node).hasRoom();
  }

  private void begin(Batch batch) {
    open.put(batch.peer().node(), batch);
    batches.add(batch);
  }

  /** Sends everything, usually with one write to each peer. */
  public void flush() {
    if (batches.isEmpty()) {
      return;
    }
    var frames = new ArrayList<OutboundFrame>(batches.size());
    for (Batch batch : batches) {
      frames.add(new OutboundFrame(batch.peer(), Frames.of(batch.messages(), network.clock())));
      recycle(batch.messages());
    }
    forgetBatches();
    thread.dispatch(frames);
  }

  private EnvelopeBuffer takeSpare() {
    EnvelopeBuffer spare = spares.pollLast();
    return spare != null ? spare : network.newEnvelopeBuffer();
  }

  private void recycle(EnvelopeBuffer buffer) {
    if (spares.size() < MOST_SPARES) {
      buffer.clear();
      spares.addLast(buffer);
    }
  }

  private void forgetBatches() {
    batches.clear();
    open.clear();
    gatheredBytes = 0;
  }
}
