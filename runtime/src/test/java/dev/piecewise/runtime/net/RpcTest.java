package dev.piecewise.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.runtime.codec.Codec;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcTest {
  private static final Codec CODEC = Codec.of(List.of(), List.of());
  private static final Duration LONG = Duration.ofMinutes(1);

  private final ClusterSecret secret = ClusterSecret.draw();
  private final EventLoopGroup group = Transport.newGroup(1, "server");
  private final RpcClient client = clientWith(secret);

  private static RpcClient clientWith(ClusterSecret secret) {
    return new RpcClient(secret, Optional.empty(), Optional.empty(), CODEC);
  }

  private RpcServer serve(int port, RpcServer.Handler handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    return new RpcServer(group.next(), address, secret, Optional.empty(), CODEC, handler);
  }

  private static String addressOf(RpcServer server) {
    return "127.0.0.1:" + server.address().getPort();
  }

  @AfterEach
  void stop() {
    client.close();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void callsOverlapAndEachGetsItsOwnReply() throws Exception {
    var held = new ArrayList<Runnable>();
    try (var server =
        serve(
            0,
            (request, reply) -> {
              held.addFirst(() -> reply.accept("to " + request));
              if (held.size() == 100) {
                held.forEach(Runnable::run);
              }
            })) {
      var replies =
          IntStream.range(0, 100).mapToObj(i -> client.call(addressOf(server), i, LONG)).toList();
      for (int i = 0; i < 100; i++) {
        assertThat(replies.get(i).get()).isEqualTo("to " + i);
      }
      assertThat(server.connections()).isEqualTo(1);
    }
  }

  @Test
  void aClientWithAnotherSecretIsNotHeard() throws Exception {
    var heard = new CopyOnWriteArrayList<Object>();
    try (var server = serve(0, (request, _) -> heard.add(request));
        var stranger = clientWith(ClusterSecret.draw())) {
      assertThatThrownBy(() -> stranger.call(addressOf(server), "hello", LONG).get())
          .hasCauseInstanceOf(IOException.class)
          .hasMessageContaining("secret");
      assertThat(heard).isEmpty();
    }
  }

  @Test
  void callsFailWhileTheServerIsAwayAndWorkOnceItIsBack() throws Exception {
    int port;
    try (var server = serve(0, (_, _) -> {})) {
      port = server.address().getPort();
      assertThatThrownBy(() -> client.call(addressOf(server), 1, Duration.ofMillis(50)).get())
          .hasCauseInstanceOf(TimeoutException.class);
    }
    assertThatThrownBy(() -> client.call("127.0.0.1:" + port, 2, LONG).get())
        .hasCauseInstanceOf(IOException.class);
    try (var server = serve(port, (request, reply) -> reply.accept(request))) {
      assertThat(client.call(addressOf(server), 3, LONG).get()).isEqualTo(3);
    }
  }

  @Test
  void aBadAddressAndAClosedClientFailTheCall() {
    assertThatThrownBy(() -> client.call("nowhere", 1, LONG).get())
        .hasMessageContaining("not HOST:PORT");
    client.close();
    assertThatThrownBy(() -> client.call("127.0.0.1:1", 1, LONG).get())
        .hasMessageContaining("closed");
  }
}
