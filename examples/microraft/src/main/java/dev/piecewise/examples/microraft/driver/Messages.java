package dev.piecewise.examples.microraft.driver;

import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;

/** Messages in few words. A place in the log reads index@term; a round is that of a read. */
final class Messages {
  private Messages() {}

  static String describe(RaftMessage message) {
    return "term " + message.getTerm() + " " + contentsOf(message);
  }

  private static String contentsOf(RaftMessage message) {
    return switch (message) {
      case PreVoteRequest ask -> "pre-vote? " + place(ask.getLastLogIndex(), ask.getLastLogTerm());
      case PreVoteResponse answer -> answer.isGranted() ? "pre-vote yes" : "pre-vote no";
      case VoteRequest ask -> "vote? " + place(ask.getLastLogIndex(), ask.getLastLogTerm());
      case VoteResponse answer -> answer.isGranted() ? "vote yes" : "vote no";
      case AppendEntriesRequest append ->
          "append "
              + append.getLogEntries().stream().map(Messages::entry).toList()
              + (" after " + place(append.getPreviousLogIndex(), append.getPreviousLogTerm()))
              + (", commit " + append.getCommitIndex())
              + round(append.getQuerySequenceNumber());
      case AppendEntriesSuccessResponse answer ->
          "appended up to " + answer.getLastLogIndex() + round(answer.getQuerySequenceNumber());
      case AppendEntriesFailureResponse answer ->
          "cannot append at "
              + answer.getExpectedNextIndex()
              + round(answer.getQuerySequenceNumber());
      case InstallSnapshotRequest offer ->
          (offer.getSnapshotChunk() == null ? "fetch snapshot " : "snapshot ")
              + place(offer.getSnapshotIndex(), offer.getSnapshotTerm())
              + round(offer.getQuerySequenceNumber());
      case InstallSnapshotResponse ask ->
          "send snapshot " + ask.getSnapshotIndex() + round(ask.getQuerySequenceNumber());
      case TriggerLeaderElectionRequest ask ->
          "stand now, if at " + place(ask.getLastLogIndex(), ask.getLastLogTerm());
      default -> message.toString();
    };
  }

  private static String entry(LogEntry entry) {
    Object operation =
        entry.getOperation() instanceof UpdateRaftGroupMembersOp change
            ? "voters " + change.getVotingMembers().stream().map(RaftEndpoint::getId).toList()
            : entry.getOperation();
    return place(entry.getIndex(), entry.getTerm()) + " " + operation;
  }

  private static String place(long index, int term) {
    return index + "@" + term;
  }

  private static String round(long number) {
    return number == 0 ? "" : ", round " + number;
  }
}
