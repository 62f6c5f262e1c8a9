package dev.piecewise.store.contracts.store.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;

/**
 * For clients that only make transfers and read balances: no balance is below zero, and a read of
 * all the accounts finds all the money.
 */
public record BalanceMonitor(int accounts, long money) implements Monitor {
  @Override
  public void observe(Event event) {
    if (event instanceof Event.Delivered(_, Store.Reply(_, CommandResult.Committed committed))) {
      List<Long> balances =
          committed.results().stream()
              .filter(OpResult.Value.class::isInstance)
              .map(opResult -> ((OpResult.Value) opResult).value())
              .map(value -> value.map(text -> Decimal.parse(text).orElseThrow()).orElse(0L))
              .toList();
      Require.that(balances.stream().allMatch(balance -> balance >= 0), "nobody is overdrawn");
      Require.that(
          balances.size() < accounts || balances.stream().mapToLong(Long::longValue).sum() == money,
          "a snapshot finds all the money");
    }
  }
}
