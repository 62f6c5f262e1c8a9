package dev.piecewise.machine;

/**
 * A model or test driver that takes steps of its own accord. Only the checker takes them.
 *
 * <p>A good model takes each input silently and answers in a step of its own. A real handler must
 * then send just what some run of whole model steps would send, in the same order.
 */
public interface Spontaneous {
  /** Lists the steps that are possible now, under distinct names, without changing anything. */
  void offer(Actions actions);
}
