package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/** How far a call has come. */
sealed interface CallStage {
  /** Some call before it has not taken effect. */
  record Waiting(Call call) implements CallStage {}

  /** It needs the store, and may take effect now. */
  record Ready(Call call) implements CallStage {}

  /** An EXEC that may take effect now, with the version that each watched key had. */
  record Transaction(List<Watch> watched, List<Call> calls) implements CallStage {}

  /** A TXN that was found false, which binds its id only once that is on record. */
  record Declining(Command.RunOnce transaction, CommandResult decline) implements CallStage {}

  /** Only a call that needed the store can still be answered INDOUBT. */
  record Done(RespReply reply, boolean doubtable) implements CallStage {
    Done(RespReply reply) {
      this(reply, false);
    }
  }

  record Watch(Bytes key, long version) {}
}
