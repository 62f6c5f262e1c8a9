package dev.piecewise.cli.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.cli.Requests;
import dev.piecewise.store.client.Reply;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;

/** A client that shows replies byte for byte. Each char of a string stands for one byte. */
final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final InputStream in;

  RawClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    in = new BufferedInputStream(socket.getInputStream());
  }

  String call(String... words) throws IOException {
    return call(List.of(words));
  }

  String call(List<String> words) throws IOException {
    send(List.of(words));
    return reply();
  }

  /** Sends commands in one write. */
  void send(List<List<String>> commands) throws IOException {
    var bytes = new StringBuilder();
    for (List<String> words : commands) {
      bytes.append('*').append(words.size()).append("\r\n");
      for (String word : words) {
        bytes.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
    }
    write(bytes.toString());
  }

  void write(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  String reply() throws IOException {
    var reply = new StringBuilder(line());
    char type = reply.charAt(0);
    if ("$=*%".indexOf(type) >= 0) {
      int count = Integer.parseInt(reply.substring(1).strip());
      if (type == '*' || type == '%') {
        for (int item = 0; item < (type == '%' ? 2 * count : count); item++) {
          reply.append(reply());
        }
      } else if (count >= 0) {
        reply.append(new String(in.readNBytes(count + 2), ISO_8859_1));
      }
    }
    return reply.toString();
  }

  /** Reads a reply of any size, and keeps only its first line. */
  String skimReply() throws IOException {
    String first = line();
    int count =
        "$*".indexOf(first.charAt(0)) < 0 ? -1 : Integer.parseInt(first.substring(1).strip());
    if (first.charAt(0) == '$' && count >= 0) {
      in.skipNBytes(count + 2);
    }
    for (int item = 0; first.charAt(0) == '*' && item < count; item++) {
      skimReply();
    }
    return first;
  }

  /** Waits until the server sends more, or ends the connection. */
  boolean isClosedByServer() throws IOException {
    try {
      return in.read() < 0;
    } catch (SocketException _) {
      return true;
    }
  }

  private String line() throws IOException {
    var line = new StringBuilder();
    for (int next = 0; next != '\n'; line.append((char) next)) {
      next = in.read();
      if (next < 0) {
        throw new EOFException("the server closed the connection after: " + line);
      }
    }
    return line.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** The first outcome of a command that is safe to repeat. See {@link Requests#insist}. */
  String insist(String... words) throws IOException {
    return insist(List.of(words));
  }

  String insist(List<String> words) throws IOException {
    return untilOutcome(() -> call(words));
  }

  /** The same on one line, for a command whose words have spaces between them. */
  String settled(String command) throws IOException {
    return insist(command.split(" ")).replace("\r\n", " ").strip();
  }

  /** The same, if no refusal comes before the node's deadline. See {@link Requests#untimed}. */
  String untimed(List<String> words) throws IOException {
    return Requests.untimed(() -> call(words), RawClient::asksAgain);
  }

  static String untilOutcome(Requests.Exchange<String> exchange) throws IOException {
    return Requests.insist(exchange, RawClient::asksAgain);
  }

  static boolean asksAgain(String reply) {
    return reply.startsWith("-") && new Reply.Failure(reply.substring(1)).asksAgain();
  }
}
