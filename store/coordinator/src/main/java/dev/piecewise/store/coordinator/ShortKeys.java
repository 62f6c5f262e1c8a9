package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** The keys that have lately lacked the money for a debit. Their next debits ask before they begin. */
final class ShortKeys {
  private static final int MOST_KEYS = 256;
  private static final int DEBITS_THAT_ASK = Integer.getInteger("ask", 64);

  private final SequencedMap<Bytes, Integer> debitsLeft = new LinkedHashMap<>();

  void add(Bytes key) {
    debitsLeft.putLast(key, DEBITS_THAT_ASK);
    if (debitsLeft.size() > MOST_KEYS) {
      debitsLeft.pollFirstEntry();
    }
  }

  boolean contains(Bytes key) {
    return debitsLeft.containsKey(key);
  }

  void wentAhead(Bytes key) {
    debitsLeft.computeIfPresent(key, (_, left) -> left == 1 ? null : left - 1);
  }
}
