package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;

/** Counts the work that a leader has taken on, so that it can turn more away at the door. */
final class ShardAdmission {
  private final RowCache rowCache;
  private final WritePipeline writePipeline;
  private final ParticipantSettings.Limits limits;
  private int tickets;
  private long ticketBytes;

  ShardAdmission(
      RowCache rowCache, WritePipeline writePipeline, ParticipantSettings.Limits limits) {
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.limits = limits;
  }

  boolean hasRoomForNewWork() {
    return tickets + writePipeline.heldMessages() < limits.requests()
        && ticketBytes + writePipeline.heldBytes() < limits.requestBytes()
        && rowCache.heldBytes() < 2 * limits.requestBytes();
  }

  /** Whether there is room for a ticket, both in this shard and on its node. */
  boolean hasRoomFor(PendingRequest pendingRequest, Context context) {
    return hasRoomForNewWork() && context.tryToReserve(Participant.MEMORY, bytesOf(pendingRequest));
  }

  long heldBytes() {
    return ticketBytes + writePipeline.heldBytes() + rowCache.heldBytes();
  }

  /**
   * Whether there is room to help finish old work. This counts only what the table will clear by
   * itself, or two shards full of each other's attempts would never hear each other.
   */
  boolean hasRoomToResolve() {
    return rowCache.loadingTasks() + writePipeline.heldMessages() < 2 * limits.requests();
  }

  /** Whether every count is back at zero. One that leaked would in time shut the door for good. */
  boolean isAtRest() {
    return tickets == 0
        && ticketBytes == 0
        && writePipeline.heldMessages() == 0
        && writePipeline.heldBytes() == 0
        && rowCache.loadingTasks() == 0
        && rowCache.heldBytes() == 0
        && rowCache.isEmpty();
  }

  void begin(PendingRequest pendingRequest) {
    tickets++;
    ticketBytes += bytesOf(pendingRequest);
  }

  void finish(PendingRequest pendingRequest) {
    tickets--;
    ticketBytes -= bytesOf(pendingRequest);
    rowCache.leave(pendingRequest);
  }

  /** Its rows are charged before they are loaded, at the most that they can weigh. */
  private long bytesOf(PendingRequest pendingRequest) {
    return ShardRow.bytesOf(pendingRequest.subtransaction)
        + (long) pendingRequest.needs.size() * limits.inlineBytes();
  }
}
