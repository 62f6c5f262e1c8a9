package dev.piecewise.store.server.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * An adapter that tells the network where nodes listen, as charts bring news of them. At a start,
 * the node's own description counts for more than its chart, since that is how an operator says
 * that addresses have changed. It also says when a chart shows that this node has been removed.
 */
final class AddressBook implements Machine<Chart> {
  /** A host's name may have to be looked up, which would block an event loop. */
  private final Executor lookups =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("addresses").factory());

  private final int described;
  private final BiConsumer<Integer, InetSocketAddress> network;
  private final Runnable onRemoval;
  private Chart previous;

  /** The nodes with ids below {@code described} are in the node's own description. */
  AddressBook(int described, BiConsumer<Integer, InetSocketAddress> network, Runnable onRemoval) {
    this.described = described;
    this.network = network;
    this.onRemoval = onRemoval;
  }

  @Override
  public void receive(Chart chart, Context context) {
    if (chart.isRemoved(context.self().node())) {
      onRemoval.run();
    }
    for (Member member : chart.members()) {
      boolean news =
          previous == null
              ? member.id() >= described
              : !previous
                  .member(member.id())
                  .map(Member::addresses)
                  .equals(Optional.of(member.addresses()));
      if (news) {
        Address address = Address.parse(member.addresses().peer());
        lookups.execute(() -> network.accept(member.id(), address.resolve()));
      }
    }
    previous = chart;
  }
}
