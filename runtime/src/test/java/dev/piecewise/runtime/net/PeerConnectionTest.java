package dev.piecewise.runtime.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Damage;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real network, and a peer that is played by hand over a plain socket. */
@Timeout(120)
class PeerConnectionTest implements Network.Listener {
  private static final Interface<String> FACE = Interface.of("face", String.class);
  private static final Codec CODEC = Codec.of(List.of(FACE), List.of());
  private static final Envelope GREETING = new Envelope(FACE.at(0), "greetings");
  private static final byte[] HELLO = bytesOf(new Hello("cluster", 1, 0).toFrame());

  private final BlockingQueue<Envelope> received = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> suspected = new LinkedBlockingQueue<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private InetSocketAddress address;
  private Network network;
  private volatile Bytes password = Bytes.EMPTY;

  @BeforeEach
  void listen() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    var settings =
        new Network.Settings(
            "cluster", ByHand.SECRET, 0, address, Duration.ofMillis(200), Duration.ZERO);
    network = new Network(settings, CODEC, this);
    network.admitBy(
        new Admission() {
          @Override
          public Bytes credentialsFor(int peer) {
            return password;
          }

          @Override
          public Verdict judge(int peer, Bytes credentials, boolean dialled) {
            return credentials.equals(password) ? new Admitted() : new Refused("it differs", true);
          }
        });
    network.listen();
  }

  @AfterEach
  void close() {
    network.close();
    assertThat(failures).isEmpty();
  }

  /** Otherwise a peer that dials just then is logged with a stack trace. */
  @Test
  void theLoopIsNotShutDownWhileItStillListens() throws InterruptedException {
    var loop = network.networkThread().loop();
    var held = new CompletableFuture<Boolean>();
    loop.execute(held::join);
    Thread closer = Thread.ofPlatform().start(network::close);
    try {
      while (closer.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
      assertThat(loop.isShuttingDown()).isFalse();
    } finally {
      held.complete(true);
      closer.join();
    }
  }

  @Test
  void aPeerThatFallsSilentIsPingedSuspectedAndHungUpOn() throws Exception {
    try (var socket = ByHand.proved(new Socket(address.getAddress(), address.getPort()))) {
      socket.getOutputStream().write(HELLO);
      socket.getInputStream().skipNBytes(HELLO.length);
      network.watch(1);
      assertThat(suspected.poll(60, SECONDS)).isEqualTo(1);
      assertThat(socket.getInputStream().readAllBytes())
          .isEqualTo(bytesOf(Frames.empty(Frames.PING)));
    }
  }

  @Test
  void anIdleLinkCarriesNothingAndIsClosedWithoutSuspicion() throws Exception {
    try (var socket = ByHand.proved(new Socket(address.getAddress(), address.getPort()))) {
      socket.getOutputStream().write(HELLO);
      socket.getInputStream().skipNBytes(HELLO.length);
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    network.close();
    assertThat(suspected).isEmpty();
  }

  /** The peer's pings are answered on the older connection, so it has no reason to dial again. */
  @Test
  void aPeerThatCannotBeDialledIsReachedOnItsOlderConnectionOnceTheNewerCloses() throws Exception {
    try (var older = ByHand.proved(new Socket(address.getAddress(), address.getPort()))) {
      older.setSoTimeout(1000 * PeerConnection.SWEEP_SECONDS / 2);
      older.getOutputStream().write(HELLO);
      older.getInputStream().skipNBytes(HELLO.length);
      say(HELLO, new byte[0]);
      assertThat(suspected.poll(60, SECONDS)).isEqualTo(1);
      // As the next tick does. Without this, the outcome would depend on when that tick comes.
      network.forgetStrangers();

      older.getOutputStream().write(frameOf(CODEC.encode(GREETING)));
      assertThat(received.poll(60, SECONDS)).isEqualTo(GREETING);
      // Asked now, since after the answer come pings that this peer ignores.
      assertThat(network.isSuspected(1)).isFalse();
      var answer = new Envelope(FACE.at(1), "answer");
      FrameBatcher frameBatcher = network.newOutbox();
      frameBatcher.add(answer);
      frameBatcher.flush();

      byte[] expected = frameOf(CODEC.encode(answer));
      assertThat(older.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    }
  }

  @Test
  void aPeerThatIsNotAdmittedGetsOnlyTheCredentialsAndDeliversNothing() throws IOException {
    password = Bytes.of("next");

    assertThat(say(HELLO, frameOf(CODEC.encode(GREETING))))
        .isEqualTo(bytesOf(new Hello("cluster", 0, 1, password).toFrame()));
    assertThat(received).isEmpty();
  }

  @Test
  void aConnectedPeerThatIsNoLongerAdmittedIsToldAndHungUpOn() throws IOException {
    try (var socket = ByHand.proved(new Socket(address.getAddress(), address.getPort()))) {
      socket.getOutputStream().write(HELLO);
      socket.getInputStream().skipNBytes(HELLO.length);

      password = Bytes.of("next");
      var _ = network.reviewPeers();

      assertThat(socket.getInputStream().readAllBytes())
          .isEqualTo(bytesOf(new Hello("cluster", 0, 1, password).toFrame()));
    }
  }

  @Test
  void aWrongHelloGetsNoAnswerAndDeliversNothing() throws IOException {
    ByteBuf newer = new Hello("cluster", 1, 0).toFrame().setInt(9, Hello.FORMAT_VERSION + 1);
    for (ByteBuf hello :
        List.of(
            new Hello("another", 1, 0).toFrame(),
            new Hello("cluster", 1, 2).toFrame(),
            new Hello("cluster", 0, 0).toFrame(),
            Frames.seal(newer),
            Frames.empty(Frames.PING))) {
      assertThat(say(bytesOf(hello), frameOf(CODEC.encode(GREETING)))).isEmpty();
    }
    assertThat(received).isEmpty();
  }

  @Test
  void anUnreadableOrMisdirectedMessageIsDroppedAlone() throws IOException {
    say(
        HELLO,
        frameOf(
            new byte[] {1, 2, 3},
            CODEC.encode("no envelope"),
            CODEC.encode(new Envelope(FACE.at(0), 7)),
            CODEC.encode(new Envelope(FACE.at(2), "for another node")),
            CODEC.encode(GREETING)));
    assertThat(received).containsExactly(GREETING);
  }

  @Test
  void damageInTransitNeverChangesAMessage() throws IOException {
    var random = new Random(1);
    byte[] frame = frameOf(CODEC.encode(GREETING));
    for (int run = 0; run < 1000; run++) {
      say(run % 4 == 0 ? Damage.to(HELLO, random) : HELLO, Damage.to(frame, random));
    }
    say(HELLO, frame);
    assertThat(received).containsOnly(GREETING);
  }

  @Test
  void nonsenseUnderAGoodChecksumDoesNoHarm() throws IOException {
    var random = new Random(1);
    byte[] frame = frameOf(CODEC.encode(GREETING), CODEC.encode(GREETING));
    byte[] payload = Arrays.copyOfRange(frame, 9, frame.length);
    for (int run = 0; run < 1000; run++) {
      ByteBuf forged = Frames.begin(Frames.MESSAGES, 0).writeBytes(Damage.to(payload, random));
      say(HELLO, bytesOf(Frames.seal(forged)));
    }
    received.clear();
    say(HELLO, frame);
    assertThat(received).containsExactly(GREETING, GREETING);
  }

  /** Returns the answer, once the network has read everything or hung up. */
  private byte[] say(byte[] hello, byte[] frame) throws IOException {
    var speech = new ByteArrayOutputStream();
    speech.writeBytes(hello);
    speech.writeBytes(frame);
    try (var socket = ByHand.proved(new Socket(address.getAddress(), address.getPort()))) {
      speech.writeTo(socket.getOutputStream());
      socket.shutdownOutput();
      return socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      return new byte[0];
    }
  }

  static byte[] frameOf(byte[]... messages) {
    ByteBuf frame = Frames.begin(Frames.MESSAGES, 0);
    for (byte[] message : messages) {
      frame.writeInt(message.length).writeBytes(message);
    }
    return bytesOf(Frames.seal(frame));
  }

  static byte[] bytesOf(ByteBuf frame) {
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {
    Optional.ofNullable(network.open(bytes, offset, length)).ifPresent(received::add);
  }

  @Override
  public void flush() {}

  @Override
  public void suspect(int node) {
    suspected.add(node);
  }

  @Override
  public void count(String event) {}

  @Override
  public void fail(Throwable cause) {
    failures.add(cause);
  }
}
