package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;

/** Counts the work that a leader has taken on, so that it can turn more away before it begins. */
final class ShardAdmission {
  private static final long LARGE_EFFECT_BYTES = 16 << 10;

  private final RowCache rowCache;
  private final WritePipeline writePipeline;
  private final ParticipantSettings.Limits limits;
  private int requests;
  private long requestBytes;

  ShardAdmission(
      RowCache rowCache, WritePipeline writePipeline, ParticipantSettings.Limits limits) {
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.limits = limits;
  }

  boolean hasRoomForNewWork() {
    return requests + writePipeline.heldMessages() < limits.requests()
        && requestBytes + writePipeline.heldBytes() < limits.requestBytes()
        && rowCache.heldBytes() < 2 * limits.requestBytes();
  }

  /** Whether there is room for a request, both in this shard and on its node. */
  boolean hasRoomFor(PendingRequest pendingRequest, Context context) {
    return hasRoomForNewWork() && context.tryToReserve(Participant.MEMORY, bytesOf(pendingRequest));
  }

  /**
   * Charges a request, until it finishes, for what a yes would answer and promise to write. Returns
   * false if there is no room.
   */
  boolean tryToCharge(PendingRequest pendingRequest, long effectBytes, Context context) {
    if (effectBytes > 0
        && (!hasRoomForEffect(effectBytes)
            || !context.tryToReserve(Participant.MEMORY, effectBytes))) {
      return false;
    }
    pendingRequest.effectBytes += effectBytes;
    requestBytes += effectBytes;
    if (effectBytes > 0) {
      // Small reservations are not counted, and one input can bring thousands of votes.
      context.nowHolds(Participant.MEMORY, heldBytes());
    }
    return true;
  }

  /** A yes may stay in doubt for long, so large effects leave a quarter to small requests. */
  private boolean hasRoomForEffect(long effectBytes) {
    long taken = requestBytes + writePipeline.heldBytes();
    return effectBytes < LARGE_EFFECT_BYTES
        ? taken < limits.requestBytes()
        : taken + effectBytes <= limits.requestBytes() / 4 * 3;
  }

  long heldBytes() {
    return requestBytes + writePipeline.heldBytes() + rowCache.heldBytes();
  }

  /**
   * Whether there is room to help finish old work. This counts only what the table will clear by
   * itself, or two shards full of each other's attempts would never hear each other.
   */
  boolean hasRoomToResolve() {
    return rowCache.loadingTasks() + writePipeline.heldMessages() < 2 * limits.requests();
  }

  /**
   * Whether every count is back at zero. One that leaked would in time refuse all work for good.
   */
  boolean isAtRest() {
    return requests == 0
        && requestBytes == 0
        && writePipeline.heldMessages() == 0
        && writePipeline.heldBytes() == 0
        && rowCache.loadingTasks() == 0
        && rowCache.heldBytes() == 0
        && rowCache.isEmpty();
  }

  void begin(PendingRequest pendingRequest) {
    requests++;
    requestBytes += bytesOf(pendingRequest);
  }

  void finish(PendingRequest pendingRequest) {
    requests--;
    requestBytes -= bytesOf(pendingRequest) + pendingRequest.effectBytes;
    Require.that(requests >= 0 && requestBytes >= 0, "a request finishes once, after it has begun");
    rowCache.leave(pendingRequest);
  }

  /** Its rows are charged before they are loaded, at the most that they can weigh. */
  long bytesOf(PendingRequest pendingRequest) {
    return pendingRequest.partBytes + (long) pendingRequest.needs.length * limits.inlineBytes();
  }
}
