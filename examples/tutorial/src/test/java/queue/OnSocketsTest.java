package queue;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static queue.Contract.CUSTOMER;
import static queue.Contract.DISPENSER;

import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.ClusterSecret;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OnSocketsTest {
  static final ClusterSecret SECRET =
      ClusterSecret.draw(); // Nodes talk only to those that have the same.
  static final Codec CODEC = Codec.of(List.of(DISPENSER, CUSTOMER), List.of());
  static final List<MachineBinding> BINDINGS =
      List.of(
          MachineBinding.of(_ -> new Dispenser(), DISPENSER),
          MachineBinding.of(_ -> new Customer(), CUSTOMER));

  @Test
  @Timeout(120)
  void aCustomerIsServedOverTcp(@TempDir Path data) throws Exception {
    var peers = Map.of(0, freeAddress(), 1, freeAddress());
    try (Node office = open(0, data, peers);
        Node street = open(1, data, peers)) {
      street.start(List.of(CUSTOMER.at(1))); // Too early: it will have to ask again.
      office.start(List.of(DISPENSER.at(0)));
      while (!street.inspect(CUSTOMER.at(1), Customer.class, Customer::isServed).get()) {
        Thread.sleep(10);
      }
      var numbers = street.inspect(CUSTOMER.at(1), Customer.class, it -> List.copyOf(it.numbers));
      assertEquals(List.of(1, 2), numbers.get());
    }
  }

  static Node open(int id, Path data, Map<Integer, InetSocketAddress> peers) {
    var settings = new NodeSettings("queue", id, data.resolve("node" + id), peers).secret(SECRET);
    return Node.open(settings, CODEC, BINDINGS);
  }

  static InetSocketAddress freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }
}
