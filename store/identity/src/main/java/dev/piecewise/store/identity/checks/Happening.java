package dev.piecewise.store.identity.checks;

/** What may happen to a {@link Deployment} in a check, besides the passing of time. */
enum Happening {
  /** A process is killed and started again, so its run file says that its epoch has ended. */
  KILL,

  /** The same, but the run file is lost. */
  REBOOT,

  /** A process stops in order, and then its machine reboots. */
  STOP,

  /** A process is paused, or goes on. */
  PAUSE,

  /** A process's disk hangs, or goes on. */
  HANG,

  /** A process loses its way to a witness or to all, or all such faults end. */
  CUT,

  /** A process's disk becomes the snapshot. At first that is from the node's first second. */
  SNAPSHOT,

  /** A process is killed, and started again on the snapshot. */
  ROLLBACK,

  /** Another process starts on the snapshot, or on a clone of the first one's disk. */
  CLONE,

  /** Another process starts on an empty disk. */
  EMPTY_DISK,

  /** Another process starts at other addresses, on a copied disk or an empty one. */
  DRILL,

  /** A process with an old or unvouched disk is about to answer a leader. */
  CLAIM,

  /** A process's directory puts a new topology. */
  PUT,

  /** One witness promises a later epoch to a rival, which then dies. */
  STRAY_PROMISE,

  /** A witness crashes and starts again. */
  WITNESS_CRASH,

  /** An operator replaces a witness. Two may be at it at once. */
  REPLACE,

  /** Most witnesses are lost for good, and an operator loads new ones. */
  RESET,

  /** An operator begins a generation, with one process as its survivor or none. */
  RECOVER,

  /** All witnesses are lost, and a recovery loads new ones. Nobody vouches for any disk. */
  NEW_WITNESSES
}
