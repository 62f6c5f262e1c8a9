package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.OrderedLinks;
import dev.piecewise.machine.OrderedLinks.Frame;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.ClusterSecret;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OrderedLinksOnNodesTest {
  private static final Interface<Frame> PEER = Interface.of("peer", Frame.class);

  /** Several windows. */
  private static final int COUNT = 500;

  record Item(int number) {}

  private final ClusterSecret secret = ClusterSecret.draw();
  private final BlockingQueue<Object> arrived = new LinkedBlockingQueue<>();

  @TempDir Path data;

  /** Node 0 sends to node 1. */
  private final class Peer implements Machine<Frame> {
    private final OrderedLinks links = new OrderedLinks(PEER, Duration.ofMillis(50));

    @Override
    public void start(Context context) {
      if (context.self().node() == 0) {
        IntStream.range(0, COUNT).forEach(it -> links.send(PEER.at(1), new Item(it), context));
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      links.remind((OrderedLinks.Resend) reminder, context);
    }

    @Override
    public void receive(Frame frame, Context context) {
      if (links.receive(frame, context) instanceof OrderedLinks.Arrived it) {
        arrived.add(it.message());
      }
    }
  }

  @Test
  @Timeout(120)
  void whatIsSentBeforeTheReceiverRunsArrivesInOrder() throws Exception {
    Map<Integer, InetSocketAddress> peers;
    try (var first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      peers = Map.of(0, addressOf(first), 1, addressOf(second));
    }
    try (Node _ = start(0, peers);
        Node _ = start(1, peers)) {
      for (int number = 0; number < COUNT; number++) {
        assertThat(arrived.take()).isEqualTo(new Item(number));
      }
    }
  }

  private static InetSocketAddress addressOf(ServerSocket socket) {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }

  private Node start(int id, Map<Integer, InetSocketAddress> peers) {
    Node node =
        Node.open(
            new NodeSettings("test", id, data.resolve("node" + id), peers).secret(secret),
            Codec.of(List.of(PEER), List.of(Item.class)),
            List.of(MachineBinding.of(_ -> new Peer(), PEER)));
    node.start(List.of(PEER.at(id)));
    return node;
  }
}
