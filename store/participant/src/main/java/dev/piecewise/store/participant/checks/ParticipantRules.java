package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.Participant;

/**
 * The rules of the commit protocol for each step of one participant. They rest on its messages
 * alone, since it reads and writes its table by messages too. None spans a forced recovery.
 */
final class ParticipantRules implements StepRules {
  private final DecisionEvidence evidence = new DecisionEvidence();

  /** All null while it follows. */
  private KnownRows rows;

  private AnswerRules answers;
  private WriteRules writes;
  private QueueRules queues;

  private boolean forced;

  @Override
  public void check(Transition step) {
    Object input = step.received();
    forced |=
        input instanceof Reconciliation.Order
            || input instanceof Table.Torn
            || (input instanceof Table.BecameLeader leadership
                && leadership.start().forcedAt() != 0);
    if (forced || input instanceof Table.Closing) {
      return;
    }
    evidence.note(input);
    if (input instanceof Table.BecameLeader leadership) {
      rows = new KnownRows();
      answers = new AnswerRules(leadership.start().position(), rows);
      writes = new WriteRules(leadership.start(), rows, evidence);
      queues = new QueueRules();
    } else if (input instanceof Table.BecameFollower) {
      rows = null;
      answers = null;
      writes = null;
      queues = null;
    }
    if (rows == null) {
      step.forEachSent(
          (_, message) ->
              step.require(
                  !(message instanceof Shard.Voted || message instanceof Table.Write),
                  "only a leader votes or writes",
                  message));
    } else {
      checkLeader(step, input);
    }
  }

  private void checkLeader(Transition step, Object input) {
    Participant participant = step.machine(Participant.class);
    rows.note(input);
    answers.note(input);
    queues.note(input);
    writes.note(input, participant.servedSlots());
    step.forEachSent(
        (_, message) -> {
          if (message instanceof Table.Write write) {
            writes.check(step, write);
          }
          answers.check(step, message);
          queues.check(step, message);
        });
    if (!step.willBeReminded()) {
      Participant.Status status = participant.status();
      step.require(
          status.undecided() == 0 && status.waiting() == 0 && !participant.reservesFunds(),
          "a timer runs while any request holds keys or waits for them",
          status);
    }
  }
}
