package dev.piecewise.simulator;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.LinkTimings;
import dev.piecewise.runtime.net.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A process's connections to its peers. It imitates what the runtime and TCP do on them: a packet
 * for each turn's messages, delayed acknowledgements, and pings to the peers that machines watch.
 */
final class PeerLinks {
  private static final long HEARTBEAT_MICROS = Simulation.microsOf(LinkTimings.TICK);

  /** It stands for the runtime's wait, which grows while a peer is late. */
  private static final Duration PATIENCE = Duration.ofMillis(200);

  private static final long ACK_DELAY_MICROS = 40_000;

  /** After so long a silence, TCP acknowledges at once, unless the runtime asks it not to. */
  private static final long QUICK_ACK_MICROS = 200_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Link {
    final int peer;

    /** Envelopes, or their bytes. */
    List<Object> unsent = new ArrayList<>();

    long heardMicros = NEVER;

    /** When the oldest ping without an answer left. */
    long askedMicros = NEVER;

    long ackDueMicros = NEVER;

    Link(int peer) {
      this.peer = peer;
    }
  }

  private final NodeProcess process;
  private final Simulation simulation;
  private final Meter meter;
  private final LinkTimings timings;
  private final Pacer pacer = new Pacer();
  private final Map<Integer, Link> links = new HashMap<>();
  private final List<Link> withUnsent = new ArrayList<>();
  private final Map<Integer, Set<Runnable>> watchers = new TreeMap<>();

  PeerLinks(NodeProcess process) {
    this.process = process;
    simulation = process.simulation;
    meter = simulation.meter;
    timings = LinkTimings.of(PATIENCE, simulation.nodes().size());
    process.at(simulation.nowMicros() + process.node.random.nextLong(HEARTBEAT_MICROS), this::beat);
  }

  private Link linkTo(int peer) {
    return links.computeIfAbsent(peer, Link::new);
  }

  void send(Ref<?> to, Object message) {
    if (to.node() < 0 || to.node() >= simulation.nodes().size()) {
      return;
    }
    var envelope = new Envelope(to, message);
    boolean isPaced = timings.isClusterLarge() && process.broadcasts.test(message);
    if (!isPaced || !pacer.holdsBack(envelope)) {
      sendNow(envelope);
    }
  }

  private void sendNow(Envelope envelope) {
    Object message = envelope.message();
    process.chargeTurn(process.cores.message);
    Link link = linkTo(envelope.to().node());
    if (link.unsent.isEmpty()) {
      withUnsent.add(link);
    }
    if (simulation.codec == null) {
      meter.count(meter.encoding, message, 1);
      link.unsent.add(envelope);
    } else {
      meter.begin();
      int length = simulation.encoder.encode(envelope);
      link.unsent.add(Arrays.copyOf(simulation.encoder.array(), length));
      meter.end(meter.encoding, message, length);
    }
  }

  void flush() {
    for (Link link : withUnsent) {
      List<Object> mail = link.unsent;
      link.unsent = new ArrayList<>(2);
      sendPacket(link, peer -> mail.forEach(each -> peer.process.post(() -> peer.deliver(each))));
    }
    withUnsent.clear();
  }

  private void deliver(Object mail) {
    Envelope envelope = mail instanceof byte[] bytes ? decode(bytes) : (Envelope) mail;
    process.deliverFromPeer(envelope.to(), envelope.message());
  }

  private Envelope decode(byte[] bytes) {
    meter.begin();
    var envelope = (Envelope) simulation.codec.decode(bytes);
    meter.end(meter.decoding, envelope.message(), bytes.length);
    return envelope;
  }

  private void sendPacket(Link link, Consumer<PeerLinks> onArrival) {
    if (!process.hasLease()) {
      return;
    }
    link.ackDueMicros = NEVER;
    meter.count(meter.counts, "packets", 1);
    int self = process.node.id;
    transmit(
        link.peer,
        process.cores.packet,
        peer -> {
          peer.links.hear(peer.links.linkTo(self));
          onArrival.accept(peer.links);
        });
  }

  /** Both ends pay for it. */
  void transmit(int to, double costMicros, Consumer<NodeProcess> onArrival) {
    Runnable arrival =
        () ->
            simulation
                .node(to)
                .process()
                .ifPresent(peer -> peer.afterWork(costMicros, () -> onArrival.accept(peer)));
    process.afterWork(costMicros, () -> simulation.network.carry(process.node.id, to, arrival));
  }

  private void hear(Link link) {
    long now = simulation.nowMicros();
    boolean isAfterSilence = now - link.heardMicros > QUICK_ACK_MICROS && !timings.isClusterLarge();
    boolean acksAtOnce = isAfterSilence || link.ackDueMicros != NEVER;
    link.heardMicros = now;
    link.askedMicros = NEVER;
    if (process.cores.ack == 0) {
      return;
    } else if (acksAtOnce) {
      acknowledge(link);
      return;
    }
    link.ackDueMicros = now + ACK_DELAY_MICROS;
    process.at(
        link.ackDueMicros,
        () -> {
          if (link.ackDueMicros == now + ACK_DELAY_MICROS) {
            acknowledge(link);
          }
        });
  }

  private void acknowledge(Link link) {
    link.ackDueMicros = NEVER;
    meter.count(meter.counts, "acks", 1);
    transmit(link.peer, process.cores.ack, _ -> {});
  }

  /** The watcher is run in a turn when the peer has left pings unanswered, until it is removed. */
  void watch(int peer, Runnable watcher) {
    if (peer != process.node.id && peer >= 0 && peer < simulation.nodes().size()) {
      watchers.computeIfAbsent(peer, _ -> new LinkedHashSet<>()).add(watcher);
    }
  }

  void unwatch(int peer, Runnable watcher) {
    watchers.computeIfPresent(peer, (_, all) -> all.remove(watcher) && all.isEmpty() ? null : all);
  }

  private void beat() {
    long now = simulation.nowMicros();
    process.at(now + HEARTBEAT_MICROS, this::beat);
    pacer.tick().forEach(envelope -> process.post(() -> sendNow(envelope)));
    int self = process.node.id;
    watchers.forEach(
        (peer, all) -> {
          Link link = linkTo(peer);
          boolean isSuspected =
              link.askedMicros != NEVER
                  && now - link.askedMicros > timings.leastSuspicionTicks() * HEARTBEAT_MICROS;
          if (isSuspected) {
            all.forEach(process::post);
          }
          if (now - link.heardMicros >= timings.pingTicks() * HEARTBEAT_MICROS
              && (link.askedMicros == NEVER || isSuspected)) {
            link.askedMicros = isSuspected ? link.askedMicros : now;
            meter.count(meter.counts, "pings", 1);
            sendPacket(link, other -> other.sendPacket(other.linkTo(self), _ -> {}));
          }
        });
  }
}
