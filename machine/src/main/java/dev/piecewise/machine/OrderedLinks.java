package dev.piecewise.machine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Connections in the manner of TCP, for a protocol that assumes them. A machine keeps one of these
 * in a field, and passes it every {@link Frame} and {@link Resend}. It is ordinary machine code on
 * remote links, so the checker and a node give it the same behaviour.
 *
 * <p>A connection goes one way. What arrives on it is what was sent, in order, once and with no
 * gap. It breaks when either end restarts, and may break at any other time. Nothing then arrives on
 * it after anything of a later connection from the same address.
 */
public final class OrderedLinks {
  /** The most messages of a connection that are on their way at once. */
  private static final int WINDOW = 64;

  /** Its own messages. Each class of machine needs its own interface for them. */
  public sealed interface Frame {}

  /** No two are equal, whatever restarts. */
  record Name(long incarnation, long count) {}

  record Connect(Ref<Frame> from, Name request) implements Frame {}

  /** The receiver names the connection, so that a late request cannot revive an old one. */
  record Accept(Ref<Frame> from, Name request, Name connection) implements Frame {}

  record Data(Ref<Frame> from, Name connection, long number, Object message) implements Frame {}

  record Ack(Ref<Frame> from, Name connection, long next) implements Frame {}

  record Reset(Ref<Frame> from, Name connection) implements Frame {}

  /** Its reminder. */
  public record Resend(Ref<Frame> to) {}

  /** What a frame means to the machine. */
  public sealed interface Event {}

  /**
   * @param isFirst whether it begins a connection, which ends any earlier one from that address
   */
  public record Arrived(Ref<Frame> from, Object message, boolean isFirst) implements Event {}

  /** The last messages to that address may not have arrived. The next opens a new connection. */
  public record Broken(Ref<Frame> to) implements Event {}

  private static final class Outgoing {
    final Name request;
    final List<Object> unacknowledged = new ArrayList<>();
    long acknowledged;

    /** Null until it is accepted. */
    Name connection;

    Outgoing(Name request) {
      this.request = request;
    }
  }

  private record Incoming(Name request, Name connection, long next) {}

  private final Interface<Frame> face;
  private final Duration resendAfter;
  private final Map<Ref<Frame>, Outgoing> outgoing = new LinkedHashMap<>();
  private final Map<Ref<Frame>, Incoming> incoming = new LinkedHashMap<>();
  private long names;

  /**
   * @param face under which this machine takes frames
   */
  public OrderedLinks(Interface<Frame> face, Duration resendAfter) {
    this.face = face;
    this.resendAfter = resendAfter;
  }

  /** Keeps the message until it has arrived or the connection has broken. */
  public void send(Ref<Frame> to, Object message, Context context) {
    Outgoing link = outgoing.computeIfAbsent(to, _ -> new Outgoing(newName(context)));
    link.unacknowledged.add(message);
    int count = link.unacknowledged.size();
    if (count == 1) {
      remind(new Resend(to), context);
    } else if (link.connection != null) {
      transmit(to, link, count - 1, context);
    }
  }

  /** How many messages it keeps for an address. The machine must bound that. */
  public int unacknowledged(Ref<Frame> to) {
    return outgoing.containsKey(to) ? outgoing.get(to).unacknowledged.size() : 0;
  }

  public void remind(Resend resend, Context context) {
    Outgoing link = outgoing.get(resend.to());
    if (link.connection == null) {
      context.send(resend.to(), new Connect(context.self(face), link.request));
    } else {
      transmit(resend.to(), link, 0, context);
    }
    context.setTimer(resend, resendAfter);
  }

  /** Returns null if the frame means nothing to the machine. */
  public Event receive(Frame frame, Context context) {
    switch (frame) {
      case Connect connect -> accept(connect, context);
      case Accept(var from, Name request, Name connection) -> {
        Outgoing link = outgoing.get(from);
        if (link != null && link.connection == null && link.request.equals(request)) {
          link.connection = connection;
          transmit(from, link, 0, context);
        }
      }
      case Data data -> {
        return take(data, context);
      }
      case Ack ack -> advance(ack, context);
      case Reset(var from, Name connection) -> {
        if (isOpen(from, connection)) {
          outgoing.remove(from);
          context.cancel(new Resend(from));
          return new Broken(from);
        }
      }
    }
    return null;
  }

  private void accept(Connect connect, Context context) {
    Incoming link = incoming.get(connect.from());
    if (link == null || !link.request().equals(connect.request())) {
      link = new Incoming(connect.request(), newName(context), 0);
      incoming.put(connect.from(), link);
    }
    context.send(connect.from(), new Accept(context.self(face), link.request(), link.connection()));
  }

  private Arrived take(Data data, Context context) {
    Incoming link = incoming.get(data.from());
    if (link == null || !link.connection().equals(data.connection())) {
      context.send(data.from(), new Reset(context.self(face), data.connection()));
      return null;
    }
    boolean isNext = data.number() == link.next();
    long next = isNext ? link.next() + 1 : link.next();
    incoming.put(data.from(), new Incoming(link.request(), link.connection(), next));
    context.send(data.from(), new Ack(context.self(face), link.connection(), next));
    return isNext ? new Arrived(data.from(), data.message(), data.number() == 0) : null;
  }

  private void advance(Ack ack, Context context) {
    Outgoing link = outgoing.get(ack.from());
    if (isOpen(ack.from(), ack.connection()) && ack.next() > link.acknowledged) {
      int arrived = Math.toIntExact(ack.next() - link.acknowledged);
      link.unacknowledged.subList(0, arrived).clear();
      link.acknowledged = ack.next();
      transmit(ack.from(), link, WINDOW - arrived, context);
      if (link.unacknowledged.isEmpty()) {
        context.cancel(new Resend(ack.from()));
      }
    }
  }

  private boolean isOpen(Ref<Frame> to, Name connection) {
    return outgoing.containsKey(to) && connection.equals(outgoing.get(to).connection);
  }

  /** Sends those in the window, from an index on. */
  private void transmit(Ref<Frame> to, Outgoing link, int first, Context context) {
    for (int at = first; at < Math.min(WINDOW, link.unacknowledged.size()); at++) {
      Object message = link.unacknowledged.get(at);
      context.send(
          to, new Data(context.self(face), link.connection, link.acknowledged + at, message));
    }
  }

  private Name newName(Context context) {
    return new Name(context.incarnation(), names++);
  }
}
