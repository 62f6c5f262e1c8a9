package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.List;
import java.util.Optional;

/** Something that {@link AnyCoordinator} may ask of the shards. */
public sealed interface ShardWorkItem
    permits ShardWorkItem.Transact,
        ShardWorkItem.Read,
        ShardWorkItem.AwaitFunds,
        ShardWorkItem.Expire,
        ShardWorkItem.Scan,
        ShardWorkItem.Count,
        RandomWorkItem {
  /** One request, and a slot of the shard that it is for. */
  record Routed(int slot, Shard.Request request) {}

  List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client);

  /** The stamp of its attempt. */
  default long stamp() {
    return 0;
  }

  /** An attempt with one part for each of its shards. */
  record Transact(long stamp, long age, List<Subtransaction> parts, boolean mayAwaitFunds)
      implements ShardWorkItem {
    public Transact(long stamp, long age, List<Subtransaction> parts) {
      this(stamp, age, parts, false);
    }

    @Override
    public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
      List<Integer> slots = parts.stream().map(Subtransaction::slot).toList();
      return parts.stream()
          .map(
              subtransaction ->
                  new Shard.Prepare(
                      attemptId,
                      new TransactionAge(age, 0),
                      slots,
                      subtransaction,
                      client,
                      Optional.empty(),
                      mayAwaitFunds))
          .map(prepare -> new Routed(prepare.part().slot(), prepare))
          .toList();
    }
  }

  record Read(Subtransaction part) implements ShardWorkItem {
    @Override
    public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
      return List.of(new Routed(part.slot(), new Shard.Read(attemptId, part, client)));
    }
  }

  record AwaitFunds(String id, long age, Subtransaction debit) implements ShardWorkItem {
    @Override
    public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
      var read = new Shard.Read(attemptId, debit, client);
      var request = new Shard.AwaitFunds(read, new TransactionAge(age, 0), Bytes.of(id));
      return List.of(new Routed(debit.slot(), request));
    }
  }

  record Expire(Subtransaction claim) implements ShardWorkItem {
    @Override
    public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
      var expire = new Shard.Expire(new Shard.Read(attemptId, claim, client));
      return List.of(new Routed(claim.slot(), expire));
    }
  }

  record Scan(long cursor, int limit, Optional<Bytes> prefix) implements ShardWorkItem {
    public Scan(long cursor, int limit) {
      this(cursor, limit, Optional.empty());
    }

    @Override
    public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
      var scan = new Shard.Scan(attemptId, cursor, limit, client, prefix);
      return List.of(new Routed(scan.slot(), scan));
    }
  }

  record Count(int slot) implements ShardWorkItem {
    @Override
    public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
      return List.of(new Routed(slot, new Shard.Count(attemptId, slot, client)));
    }
  }
}
