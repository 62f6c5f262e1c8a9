package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;

/** Counts the work that a leader has taken on, so that it can turn more away at the door. */
final class Admission {
  private final Workspace workspace;
  private final Outbox outbox;
  private final Settings.Limits limits;
  private int tickets;
  private long ticketBytes;

  Admission(Workspace workspace, Outbox outbox, Settings.Limits limits) {
    this.workspace = workspace;
    this.outbox = outbox;
    this.limits = limits;
  }

  boolean hasRoomForNewWork() {
    return tickets + outbox.heldMessages() < limits.requests()
        && ticketBytes + outbox.heldBytes() < limits.requestBytes()
        && workspace.heldBytes() < 2 * limits.requestBytes();
  }

  /** Whether there is room for a ticket, both in this shard and on its node. */
  boolean hasRoomFor(Ticket ticket, Context context) {
    return hasRoomForNewWork() && context.tryToReserve(Participant.MEMORY, bytesOf(ticket));
  }

  long heldBytes() {
    return ticketBytes + outbox.heldBytes() + workspace.heldBytes();
  }

  /**
   * Whether there is room to help finish old work. This counts only what the table will clear by
   * itself, or two shards full of each other's attempts would never hear each other.
   */
  boolean hasRoomToResolve() {
    return workspace.loadingTasks() + outbox.heldMessages() < 2 * limits.requests();
  }

  /** Whether every count is back at zero. One that leaked would in time shut the door for good. */
  boolean isAtRest() {
    return tickets == 0
        && ticketBytes == 0
        && outbox.heldMessages() == 0
        && outbox.heldBytes() == 0
        && workspace.loadingTasks() == 0
        && workspace.heldBytes() == 0
        && workspace.isEmpty();
  }

  void begin(Ticket ticket) {
    tickets++;
    ticketBytes += bytesOf(ticket);
  }

  void finish(Ticket ticket) {
    tickets--;
    ticketBytes -= bytesOf(ticket);
    workspace.leave(ticket);
  }

  /** Its rows are charged before they are loaded, at the most that they can weigh. */
  private long bytesOf(Ticket ticket) {
    return Stored.bytesOf(ticket.part) + (long) ticket.needs.size() * limits.inlineBytes();
  }
}
