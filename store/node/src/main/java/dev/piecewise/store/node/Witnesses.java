package dev.piecewise.store.node;

import dev.piecewise.runtime.MachineServer;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.RpcClient;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Founding;
import dev.piecewise.store.identity.quorum.NodeReport;
import dev.piecewise.store.identity.quorum.PlacedTopology;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Wires both ends of the witnesses' protocol to the product's sockets, disks and type numbers. */
public final class Witnesses {
  /** What a witness stores, and what an import reads. */
  static final List<Class<?>> STORED =
      List.of(Witness.Header.class, Witness.Row.class, PlacedTopology.class, WitnessRecord.class);

  /** What passes between a witness, a node and a subcommand. */
  static final List<Class<?>> SENT =
      List.of(WitnessProtocol.Call.class, WitnessProtocol.Answer.class, NodeReport.class);

  private static Codec codec;

  private Witnesses() {}

  /** It has none of a node's other types, so that a witness and a subcommand start quickly. */
  public static synchronized Codec codec() {
    if (codec == null) {
      List<Class<?>> types = Stream.concat(STORED.stream(), SENT.stream()).toList();
      codec = Codec.of(List.of(), types, NodeWiring.typeTable());
    }
    return codec;
  }

  /** Runs a witness in this process until the result is closed. */
  public static MachineServer<WitnessLink.Incoming> serve(
      Path folder,
      InetSocketAddress address,
      ClusterSecret secret,
      Optional<Tls> tls,
      Consumer<Throwable> onFailure)
      throws IOException {
    return new MachineServer<>(
        new MachineServer.Service<>(
            WitnessLink.WITNESS,
            new Witness(),
            (caller, call) ->
                new WitnessLink.Incoming(
                    (WitnessProtocol.Call) call, caller.as(WitnessLink.CONNECTION)),
            codec()),
        new MachineServer.Settings(folder, address, secret, tls, onFailure));
  }

  /** For a node, which dials from the same host as to its peers. */
  public static WitnessClient client(ClusterConfig config, int node, ClusterSecret secret) {
    var sockets = config.connectivity().peerSocketsOf(config.node(node));
    var source = Optional.ofNullable(sockets.home().getAddress());
    return new WitnessClient(new RpcClient(secret, sockets.tls(), source, codec()));
  }

  /** For a subcommand, which needs only the authorities of TLS. */
  public static WitnessClient client(Connectivity own, ClusterSecret secret) {
    Optional<Tls> tls = Optional.ofNullable(own.tls()).map(TlsFiles::forClient);
    return new WitnessClient(new RpcClient(secret, tls, Optional.empty(), codec()));
  }

  public static List<String> addressesOf(ClusterConfig config) {
    return config.witnesses().stream().map(Address::toString).toList();
  }

  /** Takes a description that names its founding. */
  public static Founding foundingOf(ClusterConfig config) {
    return new Founding(config.founding().id(), config.identity());
  }
}
