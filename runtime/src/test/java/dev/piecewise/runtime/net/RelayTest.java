package dev.piecewise.runtime.net;

import static dev.piecewise.runtime.net.ByHand.SECRET;
import static dev.piecewise.runtime.net.ByHand.contentOf;
import static dev.piecewise.runtime.net.ByHand.read;
import static dev.piecewise.runtime.net.ByHand.write;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays node 2, which reaches node 1 through node 0. */
@Timeout(120)
class RelayTest implements Network.Listener {
  private static final Interface<String> FACE = Interface.of("face", String.class);
  private static final Codec CODEC = Codec.of(List.of(FACE), List.of());
  private static final Bytes REFUSED = Bytes.of("of another generation");

  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final List<Network> networks = new ArrayList<>();
  private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  @BeforeEach
  void listen() throws IOException {
    for (int node = 0; node < 3; node++) {
      try (var free = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.9." + (node + 1)))) {
        addresses.add((InetSocketAddress) free.getLocalSocketAddress());
      }
    }
    for (int node = 0; node < 2; node++) {
      var settings =
          new Network.Settings(
              "cluster", SECRET, node, addresses.get(node), Duration.ofHours(1), Duration.ZERO);
      var network = new Network(settings, CODEC, this);
      networks.add(network);
      for (int peer = 0; peer < 3; peer++) {
        network.meet(peer, addresses.get(peer));
      }
    }
    networks.get(1).admitBy(new Choosy());
    for (Network network : networks) {
      network.listen();
    }
  }

  @AfterEach
  void close() {
    networks.forEach(Network::close);
    assertThat(failures).isEmpty();
  }

  @Test
  void messagesPassBothWaysAndTheFarEndFollowsTheRoute() throws Exception {
    try (Socket socket = throughRelay(2, Bytes.EMPTY)) {
      assertThat(Hello.read(contentOf(read(socket))).from()).isEqualTo(1);
      // Far more than the relay may hold.
      String large = "x".repeat(20 << 20);
      socket
          .getOutputStream()
          .write(PeerConnectionTest.frameOf(CODEC.encode(new Envelope(FACE.at(1), large))));
      assertThat(large.equals(received.poll(60, SECONDS))).isTrue();

      FrameBatcher outbox = networks.get(1).newOutbox();
      outbox.add(new Envelope(FACE.at(2), "back"));
      outbox.flush();
      assertThat(contentOf(read(socket)).readByte()).isEqualTo(Frames.MESSAGES);
      assertThat(networks.get(1).peer(2).detour().relay()).isZero();
    }
  }

  @Test
  void theFarEndJudgesTheCredentialsAndItsOwnAreStillDelivered() throws IOException {
    try (Socket socket = throughRelay(2, REFUSED)) {
      assertThat(Hello.read(contentOf(read(socket))).from()).isEqualTo(1);
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }

  @Test
  void aRelayHidesNoSecondProcessAtAnotherAddress() throws IOException {
    try (Socket original = throughRelay(2, Bytes.EMPTY)) {
      read(original);
      write(original, Frames.empty(Frames.PING));
      read(original);
      try (Socket copy = throughRelay(7, Bytes.EMPTY)) {
        assertThat(copy.getInputStream().read()).isNegative();
      }
    }
  }

  @Test
  void aRelayDialsOnlyItsOwnPeersWhereItKnowsThem() throws IOException {
    for (var request :
        List.of(
            RelayFrames.Request.of(1, addresses.get(2)),
            RelayFrames.Request.of(5, addresses.get(1)))) {
      try (Socket socket = ByHand.proved(dialFrom(2))) {
        write(socket, request.toFrame());
        assertThat(socket.getInputStream().read()).isNegative();
      }
    }
  }

  @Test
  void nothingIsRelayedWithoutTheSecret() throws IOException {
    try (Socket socket = dialFrom(2)) {
      write(socket, RelayFrames.Request.of(1, addresses.get(1)).toFrame());
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }

  @Test
  void aNodeOffersOnlyThoseThatAnswerIt() throws Exception {
    networks.getFirst().meet(3, addresses.get(2));
    try (Socket socket = ByHand.proved(dialFrom(2))) {
      write(socket, new Hello("cluster", 2, 0).toFrame());
      read(socket);
      ByteBuf frame;
      do {
        seekUntilAFrameComes(socket, List.of(3, 1, 99));
        frame = contentOf(read(socket));
      } while (frame.readByte() != Frames.OFFER);
      assertThat(frame.readInt()).isEqualTo(1);
      assertThat(frame.isReadable()).isFalse();
    }
  }

  /** As a node does, since a relay drops a search whose dial takes half a second. */
  private static void seekUntilAFrameComes(Socket socket, List<Integer> nodes) throws Exception {
    Instant deadline = Instant.now().plusMillis(socket.getSoTimeout());
    do {
      assertThat(Instant.now()).as("the time without a frame").isBefore(deadline);
      write(socket, RelayFrames.listing(Frames.SEEK, nodes));
      Thread.sleep(250);
    } while (socket.getInputStream().available() == 0);
  }

  private Socket throughRelay(int host, Bytes credentials) throws IOException {
    Socket socket = ByHand.proved(dialFrom(host));
    write(socket, RelayFrames.Request.of(1, addresses.get(1)).toFrame());
    write(socket, new Hello("cluster", 2, 1, credentials).toFrame());
    return socket;
  }

  private Socket dialFrom(int host) throws IOException {
    InetSocketAddress relay = addresses.getFirst();
    var socket =
        new Socket(
            relay.getAddress(), relay.getPort(), InetAddress.ofLiteral("127.0.9." + (host + 1)), 0);
    // Less than a sweep takes to close a silent connection.
    socket.setSoTimeout(10_000);
    return socket;
  }

  private static final class Choosy implements Admission {
    @Override
    public Bytes credentialsFor(int peer) {
      return Bytes.EMPTY;
    }

    @Override
    public Verdict judge(int peer, Bytes credentials, boolean dialled) {
      return credentials.equals(REFUSED) ? new Refused("it is refused", true) : new Admitted();
    }
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {
    received.add(networks.get(to.node()).open(bytes, offset, length).message());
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
