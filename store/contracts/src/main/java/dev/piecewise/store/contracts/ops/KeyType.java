package dev.piecewise.store.contracts.ops;

import java.util.Locale;

/** What a key holds. {@link Op.TypeOf} gives the ordinal. */
public enum KeyType {
  NONE,
  STRING,
  STREAM;

  public static KeyType in(OpResult result) {
    return values()[(int) ((OpResult.Count) result).number()];
  }

  static KeyType of(VersionedValue cell) {
    return cell.isStream() ? STREAM : cell.isPresent() ? STRING : NONE;
  }

  /** As Redis spells it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
