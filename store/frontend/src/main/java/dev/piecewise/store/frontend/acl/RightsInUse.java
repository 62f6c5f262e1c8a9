package dev.piecewise.store.frontend.acl;

import dev.piecewise.store.frontend.acl.UserTable.Account;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The rights by which a connection's unanswered and queued requests were let in. They are those of
 * one login, since nothing is parsed behind an AUTH until it is answered. Any thread may call this.
 */
final class RightsInUse {
  private final AccessControl control;

  /** Null for a client that has not logged in. */
  private Account login;

  /** Null while none are in use. */
  private Permissions rights;

  /** Those by which plain writes were let in. Null while there are none. */
  private Guards guards;

  /** One in which the login has them all, or null. */
  private volatile UserTable reviewed;

  private final AtomicInteger revocations = new AtomicInteger();

  RightsInUse(AccessControl control) {
    this.control = control;
  }

  synchronized void use(Account latestLogin, Permissions latestRights, UserTable foundIn) {
    review(foundIn);
    login = latestLogin;
    rights = latestRights;
  }

  /** From now on, a new guard takes a right away. */
  synchronized void writePlainly(UserTable judgedBy) {
    if (reviewed != judgedBy) {
      review(judgedBy);
    }
    guards = judgedBy.guards();
  }

  synchronized void clear() {
    rights = null;
    guards = null;
  }

  /** How often rights have been taken away while they were in use. */
  int revocations() {
    if (reviewed != control.table()) {
      review(control.table());
    }
    return revocations.get();
  }

  private synchronized void review(UserTable table) {
    boolean lostRights =
        rights != null
            && ClientAccess.continuationOf(login, table)
                .filter(now -> now.permissions().includes(rights))
                .isEmpty();
    if (lostRights || (guards != null && !guards.include(table.guards()))) {
      clear();
      revocations.incrementAndGet();
    }
    reviewed = table;
  }
}
