package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;

/**
 * A command about the client's own session. It travels through the connection in place of its reply
 * and is carried out as that reply is written. So it happens in order, and inside MULTI only if the
 * transaction commits, though the connection knows nothing of it.
 */
public sealed interface SessionRequest extends RespReply.Deferred
    permits SessionRequest.Hello,
        SessionRequest.LogIn,
        SessionRequest.Set,
        SessionRequest.Info,
        SessionRequest.ListClients,
        SessionRequest.Ask,
        NodeRequest,
        AclRequest {
  record Hello(Optional<Integer> protocol, Optional<String> name, Optional<LogIn> logIn)
      implements SessionRequest {
    @Override
    public List<String> words() {
      return name.stream().toList();
    }
  }

  /** AUTH. It is carried out as it is read, since the rights for the next request depend on it. */
  record LogIn(Optional<Bytes> user, Bytes password) implements SessionRequest {
    @Override
    public String toString() {
      return "LogIn";
    }

    @Override
    public List<String> words() {
      return List.of();
    }
  }

  record Set(Label label, String text) implements SessionRequest {
    @Override
    public List<String> words() {
      return List.of(text);
    }
  }

  /** No sections means the default ones. */
  record Info(List<String> sections) implements SessionRequest {
    @Override
    public List<String> words() {
      return sections;
    }

    @Override
    public long replyBytes() {
      return 8 << 10;
    }
  }

  /** No ids means all clients. */
  record ListClients(List<Long> ids) implements SessionRequest {
    @Override
    public List<String> words() {
      return List.of();
    }
  }

  enum Ask implements SessionRequest {
    ID,
    NAME,
    USER,
    DESCRIPTION;

    @Override
    public List<String> words() {
      return List.of();
    }
  }

  /** What a client may say about itself. */
  enum Label {
    NAME,
    LIBRARY_NAME,
    LIBRARY_VERSION
  }
}
