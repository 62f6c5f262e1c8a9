package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.FutureTask;

/** Sends pipelines, and ignores what the replies say. */
final class ScratchClient implements AutoCloseable {
  private final Socket socket;
  private final BufferedReader replies;
  private final long limitNanos;

  ScratchClient(Address address, long limitNanos) throws IOException {
    this.limitNanos = limitNanos;
    socket = new Socket(address.resolve().getAddress(), address.port());
    replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }

  /** The write blocks if the node stops reading, so it has a thread that a close ends. */
  void send(String commands) {
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              socket.getOutputStream().write((commands + "PING\r\n").getBytes(US_ASCII));
              return null;
            }));
  }

  void awaitReplies() throws IOException {
    for (String line = ""; !line.equals("+PONG"); ) {
      line = nextLine();
    }
  }

  String nextLine() throws IOException {
    long leftMillis = (limitNanos - System.nanoTime()) / 1_000_000;
    socket.setSoTimeout((int) Math.max(1, leftMillis));
    return Optional.ofNullable(replies.readLine()).orElseThrow(EOFException::new);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
