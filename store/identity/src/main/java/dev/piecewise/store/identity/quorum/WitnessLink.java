package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;

/** How calls get from a client's machine to a witness's. All these messages are local. */
public final class WitnessLink {
  /** The client's host serves this. It may lose a call, and never repeats or waits for one. */
  public static final Interface<Send> LINK = Interface.of("witness link", Send.class);

  public static final Interface<Delivery> CLIENT = Interface.of("witness caller", Delivery.class);
  public static final Interface<Incoming> WITNESS = Interface.of("witness", Incoming.class);

  /** The witness's host serves this, under a name of its choice for each call or connection. */
  public static final Interface<Answer> CONNECTION =
      Interface.of("witness connection", Answer.class);

  private WitnessLink() {}

  public record Send(String address, Call call, Ref<Delivery> client) {}

  public sealed interface Delivery {}

  public record Received(String address, Answer answer) implements Delivery {}

  /** A hint that a call will get no answer. It may have been carried out. */
  public record Failed(String address) implements Delivery {}

  public record Incoming(Call call, Ref<Answer> connection) {}

  static void send(String address, Call call, Context context) {
    context.send(LINK.at(context.self().node()), new Send(address, call, context.self(CLIENT)));
  }
}
