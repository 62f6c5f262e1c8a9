package dev.piecewise.store.admin.http;

import dev.piecewise.runtime.MachineServer;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.node.Address;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A witness's HTTP server. It asks the witness as a node would, so it waits for the disk too. */
public final class WitnessEndpoints {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final MachineServer<?> witness;

  private WitnessEndpoints(MachineServer<?> witness) {
    this.witness = witness;
  }

  public static void serve(Address address, MachineServer<?> witness, Optional<Tls> tls) {
    var endpoints = new WitnessEndpoints(witness);
    HttpEndpoints.serve(
        address,
        Map.of(
            "/health",
            endpoints::health,
            "/ready",
            endpoints::ready,
            "/metrics",
            () -> Metrics.ofWitness(endpoints.inspect(), witness.connections(), tls)));
  }

  private Optional<Inspected> inspect() {
    Object answer =
        witness
            .call(Call.inspect(0))
            .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    return Optional.ofNullable((Answer) answer).map(it -> (Inspected) it.reply());
  }

  /** An empty witness is healthy: a restart would not fill it. */
  private Response health() {
    return inspect().isPresent() ? Response.text(200, "ok") : hung();
  }

  /** Once it is ready, the next witness may be restarted. */
  private Response ready() {
    Optional<Inspected> inspected = inspect();
    if (inspected.isEmpty()) {
      return hung();
    } else if (inspected.get().table().isEmpty()) {
      return Response.text(503, "this witness is empty");
    }
    return inspected.get().isStarting()
        ? Response.text(503, "this witness may not have heard from every node yet")
        : Response.text(200, "ready");
  }

  private static Response hung() {
    return Response.text(503, "this witness's disk hangs");
  }
}
