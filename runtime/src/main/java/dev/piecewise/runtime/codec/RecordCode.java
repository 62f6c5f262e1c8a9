package dev.piecewise.runtime.codec;

/** What a record's generated class extends. A virtual call is cheaper than one to an interface. */
abstract class RecordCode implements ValueCode {
  final Class<?> type;
  final int number;

  RecordCode(Class<?> type, int number) {
    this.type = type;
    this.number = number;
  }

  @Override
  public abstract void write(WireOutput out, Object value);

  @Override
  public abstract Object read(WireInput in);
}
