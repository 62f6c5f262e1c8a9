package dev.piecewise.store.participant;

/** A leader's timers. All are cancelled when its leadership ends. */
enum LeaderTimer {
  SEND_BATCHES,
  PATROL,
  FORGET_VOTES,
  GROW_OLDER,
  SWEEP,
  COPY_PAGE,
  RESEND_CHUNK,
  CHANGE_LOG_LEASE,
  END_KEYS
}
