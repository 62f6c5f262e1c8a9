package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.List;

/** Something that {@link AnyCoordinator} may ask of the shards. */
public sealed interface Errand
    permits Errand.Transact,
        Errand.Dated,
        Errand.Read,
        Errand.Expire,
        Errand.Scan,
        Errand.Count,
        Repertoire {
  /** One request, and a slot of the shard that it is for. */
  record Routed(int slot, Shard.Request request) {}

  List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client);

  /** The stamp of its attempt. */
  default long stamp() {
    return 0;
  }

  /** An attempt with one part for each of its shards. */
  record Transact(long stamp, long age, List<Part> parts) implements Errand {
    @Override
    public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
      List<Integer> slots = parts.stream().map(Part::slot).toList();
      return parts.stream()
          .map(part -> new Shard.Prepare(attempt, new Age(age, 0), slots, part, client))
          .map(prepare -> new Routed(prepare.part().slot(), prepare))
          .toList();
    }
  }

  /** An attempt on one shard, which claims an id in this generation only. */
  record Dated(long stamp, long generation, Part part) implements Errand {
    @Override
    public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
      var prepare = new Shard.Prepare(attempt, new Age(0, 0), List.of(part.slot()), part, client);
      return List.of(new Routed(part.slot(), new Shard.Dated(prepare, generation)));
    }
  }

  record Read(Part part) implements Errand {
    @Override
    public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
      return List.of(new Routed(part.slot(), new Shard.Read(attempt, part, client)));
    }
  }

  record Expire(Part claim) implements Errand {
    @Override
    public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
      var expire = new Shard.Expire(new Shard.Read(attempt, claim, client));
      return List.of(new Routed(claim.slot(), expire));
    }
  }

  record Scan(long cursor, int limit) implements Errand {
    @Override
    public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
      var scan = new Shard.Scan(attempt, cursor, limit, client);
      return List.of(new Routed(Cursors.slotOf(cursor), scan));
    }
  }

  record Count(int slot) implements Errand {
    @Override
    public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
      return List.of(new Routed(slot, new Shard.Count(attempt, slot, client)));
    }
  }
}
