package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ParsedRequest;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Tells what a client's library may send again by itself, from how it opens its connection. */
final class ClientLibrary {
  /** What it times, and sends a whole pipeline again for. */
  enum Timeout {
    NONE,
    /** redis-py gives each write 5 s. For its asyncio client, a whole pipeline is one write. */
    EACH_WRITE,
    /** Redisson and go-redis give all the replies 3 s from the end of their write. */
    WHOLE_PIPELINE
  }

  private Timeout timeout = Timeout.NONE;
  private boolean hasShakenHands;
  private boolean isOpening = true;
  private boolean hasHadAPong;
  private boolean isRedisson;

  /** It goes by the words, since the user may lack the right to these commands. */
  void note(List<Bytes> words, ParsedRequest request) {
    if (!(request instanceof Call.Local
        || request instanceof Call.Failing
        || request instanceof Call.Refused
        || request instanceof ParsedRequest.Report)) {
      isOpening = false;
    } else if (words.size() == 4 && beginsWith(words, "CLIENT", "SETINFO", "LIB-NAME")) {
      String name = words.getLast().utf8().toLowerCase(Locale.ROOT);
      recognise(timeoutOf(name));
      isRedisson = name.startsWith("redisson");
      isOpening = false;
    } else if (isOpening && words.size() == 1 && beginsWith(words, "PING")) {
      // Redisson gives no name. One PING ends its handshake, and one starts its keep-alive.
      if (hasHadAPong) {
        recognise(Timeout.WHOLE_PIPELINE);
        isRedisson = true;
      }
      hasHadAPong = request instanceof Call.Local;
    } else if (isOpening) {
      // Other libraries that give no name still send one of these.
      hasShakenHands |= beginsWith(words, "HELLO") || beginsWith(words, "INFO");
    }
  }

  private static boolean beginsWith(List<Bytes> words, String... first) {
    return words.size() >= first.length
        && IntStream.range(0, first.length)
            .allMatch(index -> words.get(index).utf8().equalsIgnoreCase(first[index]));
  }

  private void recognise(Timeout itsTimeout) {
    timeout = itsTimeout;
    hasShakenHands = true;
  }

  private static Timeout timeoutOf(String library) {
    if (library.startsWith("go-redis") || library.startsWith("redisson")) {
      return Timeout.WHOLE_PIPELINE;
    }
    return library.startsWith("redis-py") ? Timeout.EACH_WRITE : Timeout.NONE;
  }

  Timeout timeout() {
    return isOpening ? Timeout.NONE : timeout;
  }

  /**
   * Whether a request may be a copy of which the calling program knows nothing. That program would
   * take the refusal of the copy to mean that nothing has happened.
   */
  boolean mayResendUnseen() {
    return hasShakenHands;
  }

  /**
   * Whether it closes a connection whose keep-alive PING got an error other than TRYAGAIN. It does
   * so when the next is due, and then sends again whatever was under way.
   */
  boolean closesOnAFailedPing() {
    return isRedisson;
  }
}
