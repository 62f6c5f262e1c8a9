package dev.piecewise.store.contracts.log;

/** How well a replica would lead. It guides hand-overs only: any replica may win an election. */
public enum Fitness {
  FIT,

  /** It is handed no lead, but keeps one that it wins, since the others may be no warmer. */
  COLD,

  /** It is handed no lead, and hands its own to a member that is fit. */
  SLOW
}
