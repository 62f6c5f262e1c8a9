package dev.piecewise.store.server.connection.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.resp.Reply;
import java.util.List;

/** How far a call has come. */
sealed interface Stage {
  /** Some call before it has not taken effect. */
  record Waiting(Call call) implements Stage {}

  /** It needs the store, and may take effect now. */
  record Ready(Call call) implements Stage {}

  /** An EXEC that may take effect now, with the version that each watched key had. */
  record Transaction(List<Watch> watched, List<Call> calls) implements Stage {}

  /** A TXN that was found false, which binds its id only once that is on record. */
  record Declining(Command.RunOnce transaction, Answer decline) implements Stage {}

  /** Only a call that needed the store can still be answered INDOUBT. */
  record Done(Reply reply, boolean doubtable) implements Stage {
    Done(Reply reply) {
      this(reply, false);
    }
  }

  record Watch(Bytes key, long version) {}
}
