package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.acl.AccessControl;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request that is judged once and takes many steps takes none after a revocation. B2097. */
class LongRequestsTest {
  private static final Bytes KEY = Bytes.of("ledger:a");
  private static final CommandResult DONE = new CommandResult.Committed(List.of());
  private static final CommandResult ENTRIES =
      new CommandResult.Committed(
          List.of(
              new OpResult.Entries(
                  1,
                  1,
                  3,
                  List.of(new StreamEntry(new EntryId(1, 1), KEY, KEY, Optional.empty())),
                  true)));

  private static final UserList USERS =
      UserList.NONE.with("app", List.of("on", "nopass", "~*", "+@all"), 1);

  enum Revocation {
    NEW_GUARD,
    DELETED_USER,
    FEWER_KEYS
  }

  private final AccessControl control = AccessControl.withoutUsers(_ -> false);
  private final VirtualClient client = new VirtualClient(control);

  LongRequestsTest() {
    control.learn(USERS, true);
    client.send("AUTH app any");
  }

  @ParameterizedTest
  @EnumSource
  void aFlushThatHasDeletedNothingIsRefused(Revocation revocation) {
    client.send("FLUSHALL");
    revoke(revocation);
    answer(Command.Scan.class, page(7));

    assertEndedWith("-REFUSED");
  }

  @ParameterizedTest
  @EnumSource
  void aFlushThatHasDeletedKeysStopsInDoubt(Revocation revocation) {
    client.send("FLUSHALL");
    answer(Command.Scan.class, page(7));
    answer(Command.Run.class, DONE);
    revoke(revocation);
    answer(Command.Scan.class, page(0));

    assertEndedWith("-INDOUBT");
  }

  @Test
  void aFlushGoesOnForAnyTimeWhileItsStepsAreAnswered() {
    client.send("FLUSHALL");
    answerSlowly();

    assertEndedWith("+OK");
  }

  @Test
  void soItDoesBehindAFailure() {
    client.send("SET k v; FLUSHALL");
    answer(Command.Run.class, new CommandResult.TryAgain());
    answerSlowly();

    assertThat(client.replies.getLast()).isEqualTo("+OK");
  }

  private void answerSlowly() {
    for (long cursor = 0; cursor < 5; cursor++) {
      client.pass(1_000);
      assertThat(answer(Command.Scan.class, page((cursor + 1) % 5)).cursor()).isEqualTo(cursor);
      client.pass(1_000);
      assertThat(answer(Command.Run.class, DONE).ops()).containsExactly(new Op.Erase(KEY));
    }
  }

  @Test
  void aFlushPassesOverEmptyPages() {
    client.send("FLUSHALL");
    answer(Command.Scan.class, new CommandResult.Keys(7, List.of()));
    answer(Command.Scan.class, new CommandResult.Keys(0, List.of()));

    assertEndedWith("+OK");
  }

  @ParameterizedTest
  @EnumSource
  void aTrimStopsBeforeItDeletes(Revocation revocation) {
    client.send("XTRIM ledger:a MINID 5");
    revoke(revocation);
    answer(Command.Run.class, ENTRIES);

    assertEndedWith("-REFUSED");
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED_USER", "FEWER_KEYS"})
  void keysStopsAfterItsPage(Revocation revocation) {
    client.send("KEYS *");
    revoke(revocation);
    answer(Command.Scan.class, page(7));

    assertEndedWith("-REFUSED");
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED_USER", "FEWER_KEYS"})
  void aRangeOfEntriesStopsAfterItsPage(Revocation revocation) {
    client.send("XRANGE ledger:a - +");
    revoke(revocation);
    answer(Command.Run.class, ENTRIES);

    assertEndedWith("-REFUSED");
  }

  private void revoke(Revocation revocation) {
    control.learn(
        switch (revocation) {
          case NEW_GUARD -> USERS.withGuards(List.of("ledger:*"), 2);
          case DELETED_USER -> USERS.without(List.of("app"), 2);
          case FEWER_KEYS -> USERS.with("app", List.of("resetkeys", "~other"), 2);
        },
        true);
  }

  private static CommandResult page(long next) {
    return new CommandResult.Keys(next, List.of(KEY));
  }

  private <C extends Command> C answer(Class<C> kind, CommandResult result) {
    assertThat(client.open).hasSize(1);
    Command asked = client.open.getFirst().command();
    assertThat(asked).isInstanceOf(kind);
    client.answer(client.open.getFirst(), result);
    return kind.cast(asked);
  }

  private void assertEndedWith(String word) {
    assertThat(client.open).isEmpty();
    assertThat(client.replies).hasSize(2);
    assertThat(client.replies.getLast()).startsWith(word);
  }
}
