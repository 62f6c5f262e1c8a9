package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import java.util.Locale;

/**
 * How far a change has come, in reply to {@code PIECEWISE CHANGE}. What does not apply is left out.
 *
 * @param reason why it was refused or rolled back
 * @param child the shard that a split made
 * @param at the first of that shard's slots
 * @param node the id of a node that has joined
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChangeReport(State result, String reason, Integer child, Integer at, Integer node) {
  public static final ChangeReport PENDING =
      new ChangeReport(State.PENDING, null, null, null, null);

  public enum State {
    /** It may be under way. Ask again, with the same id. */
    PENDING,
    DONE,
    /** It makes no sense, and nothing has changed. */
    REFUSED,
    /** Nodes that it needs are down, and nothing has changed. */
    UNAVAILABLE,
    ROLLED_BACK;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static ChangeReport of(ChangeOutcome changeOutcome) {
    return switch (changeOutcome) {
      case ChangeOutcome.Done _, ChangeOutcome.UsersDeleted _ ->
          new ChangeReport(State.DONE, null, null, null, null);
      case ChangeOutcome.Split(int child, int at) ->
          new ChangeReport(State.DONE, null, child, at, null);
      case ChangeOutcome.Joined(int node) -> new ChangeReport(State.DONE, null, null, null, node);
      case ChangeOutcome.RolledBack() ->
          failure(
              State.ROLLED_BACK,
              "it was rolled back, since a node that it needed stayed down, or it was undone");
      case ChangeOutcome.Refused(ChangeOutcome.Reason reason, int subject) ->
          refusal(reason, subject);
    };
  }

  private static ChangeReport refusal(ChangeOutcome.Reason reason, int subject) {
    String sentence =
        switch (reason) {
          case NO_SUCH_SHARD -> "there is no shard " + subject;
          case NO_SUCH_NODE -> "there is no node " + subject;
          case BAD_SLOT ->
              "cannot split at slot "
                  + subject
                  + ": it must be one of the shard's, above its first";
          case WRONG_COUNT -> "a shard needs exactly " + subject + " different nodes";
          case HOLDS_NO_SHARDS -> "node " + subject + " only coordinates, and holds no shards";
          case NODE_DRAINED -> "node " + subject + " is drained: undo that with drain --undo";
          case NOT_DRAINED -> "node " + subject + " may still hold replicas: drain it first";
          case NODE_REMOVED -> "node " + subject + " has been removed";
          case WAS_ABSENT ->
              "node " + subject + " was once given up for dead, so it cannot hold the directory";
          case TOO_MANY_GUARDS -> "a cluster may have " + subject + " guards";
          case TOO_MANY_USERS -> "all users together may have " + subject + " bytes of rules";
          case OVERTAKEN, FENCE_TOO_OLD -> "the users have changed meanwhile";
          case NOT_A_MEMBER ->
              "node " + subject + " has no replica of that shard: give it one with move --to";
          case NODE_DOWN -> "node " + subject + " is down";
          case SHARD_DOWN -> "most replicas of shard " + subject + " are down";
          case NO_ROOM -> "node " + subject + " has too little disk space for that";
          case TOO_FEW_NODES -> "that needs " + subject + " nodes that are up and not drained";
        };
    boolean passing =
        reason == ChangeOutcome.Reason.NODE_DOWN || reason == ChangeOutcome.Reason.SHARD_DOWN;
    return failure(passing ? State.UNAVAILABLE : State.REFUSED, sentence);
  }

  private static ChangeReport failure(State state, String reason) {
    return new ChangeReport(state, reason, null, null, null);
  }
}
