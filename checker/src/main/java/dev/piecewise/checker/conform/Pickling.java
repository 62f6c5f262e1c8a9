package dev.piecewise.checker.conform;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Registration;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.util.DefaultInstantiatorStrategy;
import dev.piecewise.machine.Bytes;
import org.objenesis.strategy.StdInstantiatorStrategy;

/** Turns the objects of models into bytes and back, so that their authors write no such code. */
final class Pickling {
  private Pickling() {}

  /** Classes get numbers as they are met, so only this object can read what it writes. */
  static Kryo forScratch() {
    return prepared(
        new Kryo() {
          @Override
          @SuppressWarnings("rawtypes") // As in the library.
          public Registration getRegistration(Class type) {
            Registration known = getClassResolver().getRegistration(type);
            if (known != null) {
              return known;
            }
            boolean constantWithBody = Enum.class.isAssignableFrom(type) && !type.isEnum();
            return register(constantWithBody ? type.getSuperclass() : type);
          }
        });
  }

  /** Classes are named, and shared objects stay shared. */
  static Kryo forFiles() {
    Kryo kryo = prepared(new Kryo());
    kryo.setRegistrationRequired(false);
    kryo.setReferences(true);
    return kryo;
  }

  private static Kryo prepared(Kryo kryo) {
    kryo.setInstantiatorStrategy(new DefaultInstantiatorStrategy(new StdInstantiatorStrategy()));
    kryo.register(
        Bytes.class,
        new Serializer<Bytes>() {
          @Override
          public void write(Kryo unused, Output out, Bytes bytes) {
            out.writeVarInt(bytes.length(), true);
            out.writeBytes(bytes.unwrap());
          }

          @Override
          public Bytes read(Kryo unused, Input in, Class<? extends Bytes> type) {
            return Bytes.wrap(in.readBytes(in.readVarInt(true)));
          }
        });
    return kryo;
  }
}
