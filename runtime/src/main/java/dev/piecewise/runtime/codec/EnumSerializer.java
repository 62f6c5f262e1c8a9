package dev.piecewise.runtime.codec;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;

/** An enum constant, by its number. */
final class EnumSerializer implements TypeSerializer {
  private final Class<?> type;
  private final String spelling;
  private final int[] numberByOrdinal;
  private final IntObjectMap<Object> byNumber = new IntObjectHashMap<>();

  EnumSerializer(Class<?> type, TypeNumbers numbers) {
    this.type = type;
    this.spelling = "#" + numbers.of(type);
    Object[] constants = type.getEnumConstants();
    this.numberByOrdinal = new int[constants.length];
    for (int i = 0; i < constants.length; i++) {
      numberByOrdinal[i] = numbers.of((Enum<?>) constants[i]);
      byNumber.put(numberByOrdinal[i], constants[i]);
    }
  }

  @Override
  public String spelling() {
    return spelling;
  }

  @Override
  public int wireType() {
    return Tags.VARINT;
  }

  @Override
  public void write(WireOutput out, Object value) {
    out.varint(numberByOrdinal[((Enum<?>) value).ordinal()]);
  }

  @Override
  public Object read(WireInput in) {
    int number = (int) in.varint();
    Object constant = byNumber.get(number);
    if (constant == null) {
      throw new MalformedValue(type.getName() + " has no constant " + number);
    }
    return constant;
  }
}
