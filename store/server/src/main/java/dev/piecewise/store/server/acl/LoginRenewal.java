package dev.piecewise.store.server.acl;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.acl.UserTable.Account;
import java.util.Locale;

/**
 * Logs redis-py in again when its login has ended and its password still holds. On NOAUTH it would
 * do that by itself, and then send its whole pipeline again, with the writes that have run.
 */
final class LoginRenewal {
  private boolean resendsOnNoauth;

  /** That of the present login. Null if there is none. */
  private Bytes password;

  void noteLibrary(String name) {
    resendsOnNoauth = name.toLowerCase(Locale.ROOT).startsWith("redis-py");
  }

  void notePassword(Bytes accepted) {
    password = accepted;
  }

  /** The login to go on with. Null stands for none, in both places. */
  Account renewed(Account login, UserTable table) {
    if (!resendsOnNoauth
        || login == null
        || ClientAccess.continuationOf(login, table).isPresent()) {
      return login;
    }
    return table.logIn(login.user().name(), password).orElse(login);
  }
}
