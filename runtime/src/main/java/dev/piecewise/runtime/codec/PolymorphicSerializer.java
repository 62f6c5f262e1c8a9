package dev.piecewise.runtime.codec;

/** Any registered value within a bound: its type's number, and then its own fields. */
record PolymorphicSerializer(TypeRegistry catalog, Class<?> bound) implements TypeSerializer {
  /** Widening or narrowing the bound leaves the bytes as they are, so the schema omits it. */
  @Override
  public String spelling() {
    return "any";
  }

  @Override
  public void write(WireOutput out, Object value) {
    RecordCode code = catalog.recordCodes().of(value.getClass());
    if (code == null) {
      writeByEntry(out, value);
    } else {
      out.typeNumber(code.number);
      code.write(out, value);
    }
  }

  private void writeByEntry(WireOutput out, Object value) {
    TypeRegistry.Entry entry = catalog.entryOf(value);
    out.typeNumber(entry.number());
    if (entry.shape() instanceof RecordSerializer record) {
      catalog.recordCodes().remember(record.compiled()).write(out, value);
      return;
    }
    if (entry.wireType() != Tags.START_GROUP) {
      out.tag(Tags.of(FIRST_FIELD, entry.wireType()));
    }
    entry.shape().write(out, value);
  }

  @Override
  public Object read(WireInput in) {
    in.expectTag(TYPE_FIELD, Tags.FIXED32);
    int number = in.fixed32();
    RecordCode code = catalog.recordCodes().numbered(number);
    return code != null && admits(code.type) ? code.read(in) : readByEntry(in, number);
  }

  private boolean admits(Class<?> type) {
    return bound == Object.class || bound.isAssignableFrom(type);
  }

  private Object readByEntry(WireInput in, int number) {
    TypeRegistry.Entry entry = catalog.entryNumbered(number);
    if (entry == null || !admits(entry.type())) {
      throw new MalformedValue("not a registered kind of " + bound.getName());
    }
    if (entry.shape() instanceof RecordSerializer record) {
      return catalog.recordCodes().remember(record.compiled()).read(in);
    } else if (entry.wireType() == Tags.START_GROUP) {
      return entry.shape().read(in);
    }
    in.expectTag(FIRST_FIELD, entry.wireType());
    Object value = entry.shape().read(in);
    in.expectEnd();
    return value;
  }
}
