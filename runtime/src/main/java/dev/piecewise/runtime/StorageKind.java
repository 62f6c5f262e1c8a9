package dev.piecewise.runtime;

/** What a named machine's disk is. One with a generated name always keeps its disk in memory. */
public enum StorageKind {
  /** The machine never asks for its disk. */
  NONE,
  /** Cheap, frequent syncs. Keys must fit in memory. */
  SHARED_LOG,
  /** Any amount of data, and slow syncs. A read waits for the device if its row is not cached. */
  ROCKS_DB
}
