package dev.piecewise.runtime.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.UnresolvedAddressException;
import jdk.net.ExtendedSocketOptions;

/** Netty's best transport on this system: epoll where there is one, and otherwise NIO. */
public final class Transport {
  /** Linux's state of a connection whose end of output the other side has acknowledged. */
  private static final int TCP_FIN_WAIT2 = 5;

  private Transport() {}

  public static EventLoopGroup newGroup(int threads, String name) {
    return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name), handlers());
  }

  public static IoHandlerFactory handlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends ServerSocketChannel> serverChannel() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** For the log. */
  public static String describe() {
    return Epoll.isAvailable()
        ? "epoll"
        : "NIO, which is slower than epoll (" + Epoll.unavailabilityCause().getMessage() + ")";
  }

  /**
   * Has the kernel find out within a minute that an idle connection's other end has vanished, where
   * it would take over two hours.
   */
  public static ServerBootstrap probingIdleClients(ServerBootstrap server) {
    boolean epoll = Epoll.isAvailable();
    return server
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(
            epoll
                ? EpollChannelOption.TCP_KEEPIDLE
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
            30)
        .childOption(
            epoll
                ? EpollChannelOption.TCP_KEEPINTVL
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
            10)
        .childOption(
            epoll
                ? EpollChannelOption.TCP_KEEPCNT
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
            3);
  }

  /** Takes a channel whose output is shut down, on its thread. NIO cannot tell, and says no. */
  public static boolean hasUnacknowledgedOutput(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().state() != TCP_FIN_WAIT2;
  }

  /**
   * Lets the acknowledgement of the next segment wait 40 ms for an answer to carry it. After a
   * silence Linux would send it at once, in a packet of its own. NIO cannot ask for this.
   */
  static void delayNextAcknowledgement(Channel channel) {
    if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
      socket.config().setTcpQuickAck(false);
    }
  }

  /** Whether this machine has the host of that address. */
  public static boolean isLocal(InetSocketAddress address) {
    if (address.isUnresolved()) {
      return false;
    }
    try (var probe = new Socket()) {
      probe.bind(new InetSocketAddress(address.getAddress(), 0));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A blocking listener, for the time before a node's event loops exist. */
  public static ServerSocket listenOn(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new IOException(new UnresolvedAddressException());
    }
    var listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(address, NetUtil.SOMAXCONN);
      return listener;
    } catch (IOException failure) {
      listener.close();
      throw failure;
    }
  }

  /** Why an address could not be bound, in the same words on every transport. */
  public static String explain(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof UnresolvedAddressException
        || failure.getCause() instanceof UnresolvedAddressException) {
      return "the host is unknown";
    } else if (message.contains("already in use")) {
      return "the address is in use";
    }
    return message.contains("assign requested") ? "it is not an address of this machine" : message;
  }

  public static Class<? extends SocketChannel> channel() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
