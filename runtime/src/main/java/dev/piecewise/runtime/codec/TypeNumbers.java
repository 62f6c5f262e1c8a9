package dev.piecewise.runtime.codec;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.zip.CRC32C;

/** The numbers by which encoded bytes name their types and enum constants. */
public interface TypeNumbers {
  /**
   * Numbers a type by a checksum of its name, and a constant by its position. This suits tests and
   * examples, whose bytes do not outlive the build that wrote them.
   */
  TypeNumbers DERIVED =
      new TypeNumbers() {
        @Override
        public int of(Class<?> type) {
          var checksum = new CRC32C();
          checksum.update(type.getName().getBytes(StandardCharsets.UTF_8));
          return (int) checksum.getValue();
        }

        @Override
        public int of(Enum<?> constant) {
          return constant.ordinal();
        }
      };

  /** Throws {@link IllegalStateException}, saying what to add, if the type has no number. */
  int of(Class<?> type);

  /** Likewise. The constants of each enum are numbered on their own. */
  int of(Enum<?> constant);

  /** The numbers of the fields that a record once had. They are skipped, and never used again. */
  default Set<Integer> retiredFieldsOf(Class<?> record) {
    return Set.of();
  }
}
