package dev.piecewise.store.frontend.acl;

import java.util.List;

/**
 * What came of one step of a {@link UserAdmin}.
 *
 * @param lines in which each character stands for one byte
 */
public record AclReport(State state, List<String> lines) {
  public enum State {
    /** The lines are the reply. That of a check is the fence. */
    DONE,
    /** The line says what is wrong with the request. Nothing has changed. */
    MISTAKEN,
    /** The directory has not answered. */
    PENDING,
    /** Nothing has changed. The change is to be checked again, and given a new id. */
    OVERTAKEN,
    /** The lines are the reply, and the change is in force. But the witness lacks it. */
    UNWITNESSED,
    /** It may have been made, and will not be from now on. */
    FORGOTTEN
  }

  static AclReport of(State state, String... lines) {
    return new AclReport(state, List.of(lines));
  }
}
