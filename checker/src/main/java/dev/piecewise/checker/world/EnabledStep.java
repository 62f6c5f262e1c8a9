package dev.piecewise.checker.world;

import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.StepInput;

/** A step that is no fault of the network or of a node, with what a scheduler weighs it by. */
public final class EnabledStep {
  public final StepInput stepInput;
  public final AddressOwner target;

  /** The node that a message came from, or else the machine's own. */
  public final int fromNode;

  /** The part that sent a message. */
  public final int sender;

  /** For a message, how many steps the run had when it was sent. */
  public int sentAt;

  /** Whether an earlier message waits on the same local link. */
  boolean queuedBehind;

  /** For the scheduler's own use: a weight, and the draw of weights that it belongs to. */
  public double weight;

  public Object weighedBy;

  /** For the scheduler's own use: a hash of the input's kind, or 0. */
  public int kind;

  EnabledStep(StepInput stepInput, AddressOwner target, int fromNode, int sender) {
    this.stepInput = stepInput;
    this.target = target;
    this.fromNode = fromNode;
    this.sender = sender;
  }

  /** The same step, for another run. */
  EnabledStep copy() {
    var copy = new EnabledStep(stepInput, target, fromNode, sender);
    copy.sentAt = sentAt;
    copy.queuedBehind = queuedBehind;
    copy.kind = kind;
    return copy;
  }

  /** Null unless this is a delivery. */
  public InFlightMessage envelope() {
    return stepInput instanceof StepInput.Deliver deliver ? deliver.envelope() : null;
  }

  public boolean isRemoteMessage() {
    return stepInput instanceof StepInput.Deliver deliver && deliver.envelope().isRemote();
  }
}
