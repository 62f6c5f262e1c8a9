package dev.piecewise.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node 0's link to node 1, on a channel in memory. The test gives the ticks, 40 to a second. */
class PeerLinkTest implements Network.Listener {
  private static final Interface<String> FACE = Interface.of("face", String.class);

  /** It is never looked up, and so never dialled. */
  private static final InetSocketAddress NOWHERE = InetSocketAddress.createUnresolved("nowhere", 1);

  private final Network network =
      new Network(
          new Network.Settings(
              "cluster", ByHand.SECRET, 0, NOWHERE, Duration.ofMillis(50), Duration.ZERO),
          Codec.of(List.of(FACE), List.of()),
          this);
  private EmbeddedChannel channel;
  private FrameBatcher outbox;
  private Peer peer;
  private PeerLink link;

  @AfterEach
  void close() {
    channel.finishAndReleaseAll();
    network.close();
  }

  @Test
  void inASmallClusterASilentPeerIsSuspectedWithinFiveTicks() {
    connectAmong(31);
    watchAPromptPeer();

    assertThat(ticksUntilSuspected()).isLessThanOrEqualTo(5);
  }

  @Test
  void inALargeClusterAStallOf400MsRaisesNoSuspicionButADeathDoes() {
    connectAmong(768);
    watchAPromptPeer();

    assertThat(ticksUntilSuspected()).isBetween(21, 26);
  }

  @Test
  void aClosedConnectionIsSuspectedAtOnceAtAnySize() {
    connectAmong(768);
    var _ = channel.close();

    assertThat(peer.isSuspected()).isTrue();
  }

  @Test
  void aSparseLinkOfALargeClusterStaysOpenWithFourPingsAMinuteUntilItIsLongUnused() {
    connectAmong(768);
    send();

    assertThat(pingsIn(40 * 62)).isEqualTo(4);
    assertThat(link.isConnected()).isTrue();
    pingsIn(40 * 60 * 30);
    assertThat(link.isConnected()).isFalse();
    assertThat(peer.isSuspected()).isFalse();
  }

  @Test
  void aSecondFrameWithoutAnAnswerIsSoonFollowedByAPing() {
    connectAmong(768);
    send();
    assertThat(pingsIn(400)).isZero();
    send();

    assertThat(pingsIn(47)).isZero();
    assertThat(pingsIn(1)).isEqualTo(1);
  }

  @Test
  void inASmallClusterALastFrameIsPingedAfterAndTheLinkThenCloses() {
    connectAmong(31);
    send();

    assertThat(pingsIn(48)).isEqualTo(1);
    assertThat(pingsIn(400)).isZero();
    assertThat(link.isConnected()).isFalse();
  }

  @Test
  void inALargeClusterOnlyASecondSilentSweepClosesAConnection() {
    connectAmong(768);
    sweep();
    sweep();
    assertThat(channel.isOpen()).isTrue();

    sweep();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void ofTwoCrossedDialsTheLowerIdsIsKeptButALaterDialReplacesIt() {
    connectAmong(768);
    Channel own = connectedBy(PeerLink.THIS_THREAD);
    assertThat(link.connection()).isSameAs(own);
    connectedBy(1);
    assertThat(link.connection()).isSameAs(own);

    pingsIn(100);
    Channel later = connectedBy(1);
    assertThat(link.connection()).isSameAs(later);
  }

  private Channel connectedBy(int dialler) {
    var connection = new EmbeddedChannel(DefaultChannelId.newInstance());
    link.keepOpen(connection, dialler);
    link.connected(connection);
    return connection;
  }

  @Test
  void aBroadcastIsHeldBackAndOvertaken() {
    connectAmong(768);
    network.pace("news"::equals);
    for (int number = 0; number < Pacer.MESSAGES_PER_TICK; number++) {
      outbox.add(new Envelope(FACE.at(1), "news"));
    }
    outbox.flush();
    assertThat(framesSent()).hasSize(1);

    outbox.add(new Envelope(FACE.at(1), "news"));
    outbox.flush();
    assertThat(framesSent()).isEmpty();
    send();
    assertThat(framesSent()).hasSize(1);
    network.counterpartOf(1).sendHeldBack();
    assertThat(framesSent()).hasSize(1);
  }

  private void connectAmong(int nodes) {
    channel = new EmbeddedChannel();
    outbox = network.attach(channel.eventLoop(), this);
    for (int node = 1; node < nodes; node++) {
      network.meet(node, NOWHERE);
    }
    peer = network.peer(1);
    LinkThread thread = network.counterpartOf(1);
    channel.pipeline().addLast(new PeerConnection(network, thread, null, null, null));
    channel.pipeline().fireChannelActive();
    ByHand.prove(channel);
    channel.writeInbound(new Hello("cluster", 1, 1, 0, Bytes.EMPTY).toFrame());
    link = peer.linkOf(thread);
    assertThat(link.isConnected()).isTrue();
    framesSent();
  }

  /** For long enough that it has earned the least timeout. */
  private void watchAPromptPeer() {
    network.watch(1);
    pingsIn(40 * 120);
  }

  private int ticksUntilSuspected() {
    link.heardOn(channel);
    int ticks = 0;
    for (; !peer.isSuspected(); ticks++) {
      tick();
    }
    return ticks;
  }

  private void send() {
    outbox.add(new Envelope(FACE.at(1), "request"));
    outbox.flush();
  }

  /** Each is answered at once. */
  private int pingsIn(int ticks) {
    int pings = 0;
    for (int tick = 0; tick < ticks; tick++) {
      tick();
      if (framesSent().contains(Frames.PING)) {
        pings++;
        link.heardOn(channel);
      }
    }
    return pings;
  }

  private void tick() {
    link.tick();
    peer.tick();
    channel.runPendingTasks();
  }

  private void sweep() {
    channel.advanceTimeBy(PeerConnection.SWEEP_SECONDS, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }

  /** Their kinds. */
  private List<Byte> framesSent() {
    List<Byte> kinds = new ArrayList<>();
    for (ByteBuf frame = channel.readOutbound(); frame != null; frame = channel.readOutbound()) {
      if (frame.isReadable()) {
        kinds.add(Frames.take(frame, Frames.MAX_BYTES).readByte());
      }
      frame.release();
    }
    return kinds;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {}

  @Override
  public void flush() {}

  @Override
  public void suspect(int node) {}

  @Override
  public void count(String event) {}

  @Override
  public void fail(Throwable cause) {
    throw new AssertionError(cause);
  }
}
