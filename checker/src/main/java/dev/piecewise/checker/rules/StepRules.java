package dev.piecewise.checker.rules;

/**
 * What one machine's steps must obey, so that a check objects at the wrong step and need not find a
 * run in which it does harm. Each start of the machine gets a new instance, a plain mutable object
 * that may remember what the machine has been told and has said.
 *
 * <p>Unlike a monitor it is no part of a state. Random runs are held to it, and an exhaustive
 * search is not.
 */
public interface StepRules {
  void check(Transition step);
}
