package isr;

import static isr.Contract.CLIENT;
import static isr.Contract.CLIENT_NODE;
import static isr.Contract.CONTROLLER;
import static isr.Contract.CONTROLLER_NODE;
import static isr.Contract.FETCHER;
import static isr.Contract.LOG;
import static isr.Contract.META;
import static isr.Contract.PEER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.ClusterSecret;
import isr.Contract.Mode;
import isr.Contract.ToClient;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The same machines on sockets and disks. */
@Timeout(180)
class OnDisksTest {
  private static final int RECORDS = 50;
  private static final ClusterSecret SECRET = ClusterSecret.draw();
  private static final Codec CODEC =
      Codec.of(List.of(LOG, CLIENT, CONTROLLER, META, PEER, FETCHER), List.of(Broker.Stored.class));
  private static final List<MachineBinding> BINDINGS =
      List.of(
          MachineBinding.of(_ -> new Broker(Mode.KIP_279), LOG, META, PEER)
              .storing(StorageKind.SHARED_LOG),
          MachineBinding.of(_ -> new Fetcher(), FETCHER),
          MachineBinding.of(_ -> new Controller(IsrChecks.NODES), CONTROLLER),
          MachineBinding.of(_ -> new Client(IsrChecks.NODES, RECORDS), CLIENT));

  @TempDir Path data;

  private final Map<Integer, InetSocketAddress> peers = new TreeMap<>();
  private final Map<Integer, Node> nodes = new TreeMap<>();

  @Test
  void aBrokerThatRestartsAloneHasEveryAcknowledgedRecord() throws Exception {
    var machines =
        List.of(
            LOG.at(0),
            LOG.at(1),
            LOG.at(2),
            CONTROLLER.at(CONTROLLER_NODE),
            CLIENT.at(CLIENT_NODE));
    // Each port stays taken until all are drawn, so that no two are the same.
    var sockets = new ArrayList<ServerSocket>();
    for (Ref<?> machine : machines) {
      sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      peers.put(machine.node(), (InetSocketAddress) sockets.getLast().getLocalSocketAddress());
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    machines.forEach(this::start);
    Ref<ToClient> client = CLIENT.at(CLIENT_NODE);
    while (!nodes.get(CLIENT_NODE).inspect(client, Client.class, Client::isDone).get()) {
      Thread.sleep(10);
    }
    int leader =
        nodes
            .get(CONTROLLER_NODE)
            .inspect(CONTROLLER.at(CONTROLLER_NODE), Controller.class, Controller::leader)
            .get();

    stopAll();
    start(LOG.at(leader));

    assertEquals(
        RECORDS,
        nodes.get(leader).inspect(LOG.at(leader), Broker.class, it -> it.log.size()).get());
  }

  private void start(Ref<?> machine) {
    int id = machine.node();
    var settings = new NodeSettings("isr", id, data.resolve("node" + id), peers).secret(SECRET);
    nodes.put(id, Node.open(settings, CODEC, BINDINGS));
    nodes.get(id).start(List.of(machine));
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(Node::close);
    nodes.clear();
  }
}
