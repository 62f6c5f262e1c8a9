package dev.piecewise.store.coordinator;

/**
 * A client's part of a coordinator's budget. It is advice, by which a socket keeps a backlog out
 * more cheaply than the coordinator could.
 *
 * @param unanswered how many requests the client can usefully have open
 * @param isShed whether more are to be refused. If not, they are to be left unread
 */
public record ClientShare(int unanswered, boolean isShed) {
  public static final ClientShare UNLIMITED = new ClientShare(Integer.MAX_VALUE, false);
}
