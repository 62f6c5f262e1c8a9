package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Encodes the values that are reachable from some registered types, and nothing else. Bytes from
 * outside can only select among those types: they never name a class to load. Thread-safe.
 *
 * <p>A record's components are numbered by position. Types and enum constants have the {@link
 * TypeNumbers} that the codec is given. A component that the bytes lack reads as zero, as an empty
 * container, or else as null, so a container that was written as null comes back empty. A field
 * that the record lacks is skipped. {@link SchemaRules} says which changes keep earlier bytes
 * readable, and {@link #breaks} applies them for a test.
 */
public final class Codec {
  /** Two bytes can ask for an object, so a value's size alone does not bound the heap it takes. */
  private static final int MOST_FIELDS = 1 << 23;

  private final TypeRegistry typeRegistry;
  private final TypeSerializer anyValue;
  private final TypeSerializer references;
  private final int envelopeNumber;

  private Codec(TypeRegistry typeRegistry) {
    this.typeRegistry = typeRegistry;
    this.anyValue = typeRegistry.anyValue();
    this.references = typeRegistry.entryFor(Ref.class).shape();
    this.envelopeNumber = typeRegistry.entryFor(Envelope.class).number();
  }

  /**
   * Derives the schema.
   *
   * @param interfaces those whose messages or references are sent between nodes or stored
   * @param types other records, enums and sealed interfaces: those that are stored, or that appear
   *     only in components of type {@code Object}
   * @throws IllegalArgumentException if something reachable is not a value
   */
  public static Codec of(
      Collection<? extends Interface<?>> interfaces,
      Collection<? extends Class<?>> types,
      TypeNumbers numbers) {
    return new Codec(new TypeRegistry(interfaces, types, numbers));
  }

  /** A codec with {@link TypeNumbers#DERIVED} numbers, for tests and examples. */
  public static Codec of(
      Collection<? extends Interface<?>> interfaces, Collection<? extends Class<?>> types) {
    return of(interfaces, types, TypeNumbers.DERIVED);
  }

  /** Every type that has a number. */
  public Set<Class<?>> types() {
    return typeRegistry.types();
  }

  /** An encoder for the use of one thread. */
  public Encoder newEncoder() {
    return new Encoder(anyValue);
  }

  /** A buffer for the use of one thread at a time. */
  public EnvelopeBuffer newEnvelopeBuffer() {
    return new EnvelopeBuffer(anyValue);
  }

  public byte[] encode(Object value) {
    return newEncoder().encodeToArray(value);
  }

  public Object decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /**
   * Decodes one value, which shares nothing with the array.
   *
   * @throws MalformedValue whatever is wrong with the bytes
   */
  public Object decode(byte[] bytes, int offset, int length) {
    return decode(anyValue, bytes, offset, length);
  }

  static Object decode(TypeSerializer anyValue, byte[] bytes, int offset, int length) {
    if (length > MOST_FIELDS) {
      requireFewFields(new WireInput(bytes, offset, length));
    }
    var in = new WireInput(bytes, offset, length);
    Object value;
    try {
      value = anyValue.read(in);
    } catch (MalformedValue e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      throw new MalformedValue("a record or a container refuses its parts", e);
    }
    if (in.tag() != Tags.NONE) {
      throw new MalformedValue("a group ends that has not begun");
    }
    return value;
  }

  private static void requireFewFields(WireInput in) {
    for (int fields = 0; in.nextTag() != Tags.NONE; fields++) {
      if (fields > MOST_FIELDS) {
        throw new MalformedValue("a value has too many parts");
      }
      if (Tags.wireType(in.tag()) != Tags.START_GROUP && !Tags.isEnd(in.tag())) {
        in.skipValue();
      }
    }
  }

  /**
   * Decodes no more of an {@link Envelope} than its address.
   *
   * @throws MalformedValue if the bytes do not begin as one does
   */
  public Ref<?> addressOf(byte[] bytes, int offset, int length) {
    var in = new WireInput(bytes, offset, length);
    in.expectTag(TypeSerializer.TYPE_FIELD, Tags.FIXED32);
    if (in.fixed32() != envelopeNumber) {
      throw new MalformedValue("not an envelope");
    }
    in.expectTag(TypeSerializer.FIRST_FIELD, references.wireType());
    return (Ref<?>) references.read(in);
  }

  /** Every fact that the bytes depend on, one to a line and sorted, for a test to pin. */
  public List<String> schema() {
    return typeRegistry.facts();
  }

  /** Why this codec cannot read all bytes of an earlier {@link #schema}. Empty if it can. */
  public List<String> breaks(List<String> pinned) {
    return new SchemaRules(pinned, schema()).violations();
  }
}
