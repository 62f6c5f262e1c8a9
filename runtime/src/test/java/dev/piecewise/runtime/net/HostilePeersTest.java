package dev.piecewise.runtime.net;

import static io.netty.buffer.Unpooled.wrappedBuffer;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Peers that mean harm, most of them with the secret. After each, an honest peer is heard. */
@Timeout(120)
class HostilePeersTest implements Network.Listener {
  private static final Interface<Object> FACE = Interface.of("face", Object.class);
  private static final Codec CODEC = Codec.of(List.of(FACE), List.of());
  private static final int HONEST = 1;
  private static final InetAddress HOME = InetAddress.ofLiteral("127.0.9.2");
  private static final InetAddress ELSEWHERE = InetAddress.ofLiteral("127.0.9.66");

  private final BlockingQueue<Ref<?>> heardByName = new LinkedBlockingQueue<>();
  private final AtomicLong received = new AtomicLong();
  private final List<Throwable> failures = Collections.synchronizedList(new ArrayList<>());
  private final List<Socket> sockets = new ArrayList<>();
  private InetSocketAddress address;
  private Network network;
  private Socket honest;

  @BeforeEach
  void listen() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    // So patient that no peer here need answer pings.
    var settings =
        new Network.Settings(
            "cluster", ByHand.SECRET, 0, address, Duration.ofHours(1), Duration.ZERO);
    network = new Network(settings, CODEC, this);
    network.meet(HONEST, new InetSocketAddress(HOME, 1));
    network.listen();
    honest = greet(HONEST, HOME);
  }

  @AfterEach
  void theHonestPeerIsUnharmed() throws Exception {
    honest.getOutputStream().write(frameOf(1, "honest"));
    assertThat(heardByName.poll(60, SECONDS)).isEqualTo(FACE.at(0, "honest"));
    for (Socket socket : sockets) {
      socket.close();
    }
    network.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void anImpostorCannotTakeALivePeersPlace() throws IOException {
    Socket impostor = ByHand.proved(connect(ELSEWHERE));
    impostor.getOutputStream().write(helloFrom(HONEST));
    assertThat(impostor.getInputStream().read()).as("an answer").isEqualTo(-1);
  }

  @Test
  void aFloodOfStrangersPushesOutOnlyStrangers() throws IOException {
    Socket silent = connect(ELSEWHERE);
    Socket unknown = greet(99, ELSEWHERE);
    for (int node = 100; node < 100 + ConnectionLimiter.MOST_STRANGERS; node++) {
      greet(node, ELSEWHERE);
    }
    assertClosedBeforeAnySweep(silent);
    assertClosedBeforeAnySweep(unknown);
  }

  @Test
  void whoeverHasProvedNothingCannotBeginALargeFrame() throws IOException {
    Socket stranger = connect(ELSEWHERE);
    stranger.getOutputStream().write(ByteBuffer.allocate(8).putInt(Hello.MAX_BYTES + 1).array());
    assertClosedBeforeAnySweep(stranger);
  }

  @Test
  void aPeerHasTwoConnectionsAtMost() throws IOException {
    Socket first = honest;
    greet(HONEST, HOME);
    honest = greet(HONEST, HOME);
    assertClosedBeforeAnySweep(first);
  }

  @Test
  void unfinishedFramesShareOneBudget() throws IOException {
    var hoarders = List.of(greet(7, ELSEWHERE), greet(8, ELSEWHERE), greet(9, ELSEWHERE));
    int megabytes = (int) (ConnectionLimiter.MOST_UNFINISHED_BYTES >> 20) / hoarders.size() + 3;
    for (Socket hoarder : hoarders) {
      OutputStream out = hoarder.getOutputStream();
      out.write(ByteBuffer.allocate(8).putInt(Frames.MAX_BYTES).array());
      for (int sent = 0; sent < megabytes; sent++) {
        out.write(new byte[1 << 20]);
      }
      megabytes--;
    }
    assertClosedBeforeAnySweep(hoarders.getFirst());
  }

  @Test
  void aFrameOfEndlessTinyMessagesIsCutShort() throws IOException {
    Socket flooder = greet(7, ELSEWHERE);
    flooder.getOutputStream().write(frameOf(500_000, ""));
    assertClosedBeforeAnySweep(flooder);
    assertThat(received).hasValueLessThan(50_000);
  }

  @Test
  void aValueCannotAskForManyTimesItsSizeInObjects() {
    byte[] empties = CODEC.encode(Collections.nCopies(3 << 20, List.of()));
    assertThatThrownBy(() -> CODEC.decode(empties)).isInstanceOf(MalformedValue.class);
    var large = Collections.nCopies(20, Bytes.wrap(new byte[1 << 20]));
    assertThat(CODEC.decode(CODEC.encode(large))).isEqualTo(large);
  }

  @Test
  void aFrameMayComeSlowlyButNotByDrops() {
    assertThat(survivesSweeps(true, new byte[100 << 10])).isTrue();
    assertThat(survivesSweeps(true, new byte[100])).isFalse();
  }

  @Test
  void aPeerThatSpeaksButNeverReadsIsHungUpOn() {
    assertThat(survivesSweeps(false, new byte[100 << 10])).isFalse();
  }

  /** Begins a large frame, and sends some more of it before each sweep, on a clock of its own. */
  private boolean survivesSweeps(boolean reads, byte[] more) {
    var deaf =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {
            if (reads) {
              context.flush();
            }
          }
        };
    var settings =
        new Network.Settings(
            "cluster", ByHand.SECRET, 0, address, Duration.ofHours(1), Duration.ZERO);
    try (var deserted = new Network(settings, CODEC, this)) {
      var channel = new EmbeddedChannel(new PeerConnection(deserted, null));
      ByHand.prove(channel);
      channel.pipeline().addFirst(deaf);
      channel.writeInbound(wrappedBuffer(helloFrom(7)), Unpooled.copyInt(1 << 20, 0));
      for (int sweep = 0; sweep < 4 && channel.isOpen(); sweep++) {
        channel.writeInbound(wrappedBuffer(more));
        channel.advanceTimeBy(PeerConnection.SWEEP_SECONDS, SECONDS);
        channel.runScheduledPendingTasks();
      }
      return channel.isOpen();
    }
  }

  private static void assertClosedBeforeAnySweep(Socket socket) throws IOException {
    socket.setSoTimeout(1000 * PeerConnection.SWEEP_SECONDS / 2);
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException _) {
      // A reset will do.
    }
  }

  private Socket connect(InetAddress from) throws IOException {
    sockets.add(new Socket(address.getAddress(), address.getPort(), from, 0));
    return sockets.getLast();
  }

  private Socket greet(int node, InetAddress from) throws IOException {
    Socket socket = ByHand.proved(connect(from));
    socket.getOutputStream().write(helloFrom(node));
    socket.getInputStream().skipNBytes(helloFrom(node).length);
    return socket;
  }

  private static byte[] helloFrom(int node) {
    return PeerConnectionTest.bytesOf(new Hello("cluster", node, 0).toFrame());
  }

  private static byte[] frameOf(int count, String name) {
    byte[] message = CODEC.encode(new Envelope(FACE.at(0, name), ""));
    return PeerConnectionTest.frameOf(Collections.nCopies(count, message).toArray(byte[][]::new));
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {
    received.incrementAndGet();
    if (!to.name().isEmpty()) {
      heardByName.add(to);
    }
  }

  @Override
  public void flush() {}

  @Override
  public void suspect(int node) {}

  @Override
  public void count(String event) {}

  @Override
  public void fail(Throwable cause) {
    failures.add(cause);
  }
}
