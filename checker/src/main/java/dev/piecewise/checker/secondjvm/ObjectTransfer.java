package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.agent.Agent;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.Externalizable;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.InvalidObjectException;
import java.io.NotSerializableException;
import java.io.ObjectInput;
import java.io.ObjectInputStream;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objenesis.Objenesis;
import org.objenesis.ObjenesisStd;

/**
 * Copies an object graph into another JVM. It is Java's serialization, extended to lambdas and to
 * classes that are not serializable. Only this process and its own child ever exchange such bytes.
 */
final class ObjectTransfer {
  /** The bytes of an object graph. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Packed(byte[] bytes) implements Serializable {
    void writeTo(DataOutputStream out) throws IOException {
      out.writeInt(bytes.length);
      out.write(bytes);
      out.flush();
    }

    static Packed readFrom(DataInputStream in) throws IOException {
      var bytes = new byte[in.readInt()];
      in.readFully(bytes);
      return new Packed(bytes);
    }
  }

  /** These belong to one process, and a copy of their fields would be no copy of them. */
  private static final List<Class<?>> BOUND_TO_A_PROCESS =
      List.of(
          Thread.class,
          ClassLoader.class,
          Module.class,
          Process.class,
          FileDescriptor.class,
          MethodHandle.class,
          Reference.class,
          Member.class);

  private static final Objenesis OBJENESIS = new ObjenesisStd();

  private ObjectTransfer() {}

  static Packed pack(Object root) throws IOException {
    return pack(root, new LinkedHashSet<>());
  }

  /** Adds the loaders of the classes that the graph needs to a set. */
  static Packed pack(Object root, Set<ClassLoader> loaders) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out =
        new ObjectOutputStream(bytes) {
          {
            enableReplaceObject(true);
          }

          @Override
          protected void annotateClass(Class<?> type) {
            loaders.add(type.getClassLoader());
          }

          @Override
          protected Object replaceObject(Object object) {
            if (object instanceof Serializable) {
              return object;
            }
            // A part of a list knows how often the list has changed, and the list's copy does not.
            boolean view =
                object instanceof AbstractList<?> && object.getClass().getClassLoader() == null;
            return view ? new ArrayList<>((List<?>) object) : new Surrogate(object);
          }
        }) {
      out.writeObject(root);
    } catch (StackOverflowError _) {
      throw new NotSerializableException("objects that are nested too deeply");
    }
    return new Packed(bytes.toByteArray());
  }

  static Object unpack(Packed packed) throws IOException {
    try (var in =
        new ObjectInputStream(new ByteArrayInputStream(packed.bytes)) {
          {
            enableResolveObject(true);
          }

          @Override
          protected Object resolveObject(Object object) {
            return Surrogate.unwrap(object);
          }
        }) {
      return in.readObject();
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  /** Travels in the place of an object that is not serializable. */
  public static final class Surrogate implements Externalizable {
    private Object object;

    /** For serialization. */
    public Surrogate() {}

    Surrogate(Object object) {
      this.object = object;
    }

    /** A field that points back to an object which is still being read gets its surrogate. */
    static Object unwrap(Object read) {
      return read instanceof Surrogate surrogate ? surrogate.object : read;
    }

    @Override
    public void writeExternal(ObjectOutput out) throws IOException {
      Class<?> type = object.getClass();
      if (BOUND_TO_A_PROCESS.stream().anyMatch(bound -> bound.isInstance(object))) {
        throw new NotSerializableException(type.getName());
      } else if (object instanceof Path path) {
        out.writeObject(path.toString());
        return;
      }
      try {
        out.writeObject(type.isHidden() ? LambdaRecipe.of(type) : type);
        for (Field field : fieldsOf(type)) {
          out.writeObject(Agent.trustedLookup().unreflectGetter(field).invoke(object));
        }
      } catch (IOException | RuntimeException | Error e) {
        throw e;
      } catch (Throwable e) {
        throw new IOException("cannot copy a " + type.getName(), e);
      }
    }

    @Override
    public void readExternal(ObjectInput in) throws IOException, ClassNotFoundException {
      Object kind = in.readObject();
      try {
        switch (kind) {
          case String path -> object = Path.of(path);
          case LambdaRecipe lambda ->
              object = lambda.factory().invokeWithArguments(read(in, lambda.captures()));
          case Class<?> type when type.isRecord() -> object = readRecord(in, type);
          default -> readFields(in, (Class<?>) kind);
        }
      } catch (IOException | ClassNotFoundException | Error e) {
        throw e;
      } catch (Throwable e) {
        throw new InvalidObjectException("cannot rebuild " + kind + ": " + e, e);
      }
    }

    private static Object readRecord(ObjectInput in, Class<?> type) throws Throwable {
      Class<?>[] parts = fieldsOf(type).stream().map(Field::getType).toArray(Class<?>[]::new);
      return Agent.trustedLookup()
          .unreflectConstructor(type.getDeclaredConstructor(parts))
          .asFixedArity()
          .invokeWithArguments(read(in, parts.length));
    }

    private void readFields(ObjectInput in, Class<?> type) throws Throwable {
      object = OBJENESIS.newInstance(type);
      for (Field field : fieldsOf(type)) {
        Agent.trustedLookup().unreflectSetter(field).invoke(object, unwrap(in.readObject()));
      }
    }

    private static List<Object> read(ObjectInput in, int count)
        throws IOException, ClassNotFoundException {
      var values = new ArrayList<Object>();
      while (values.size() < count) {
        values.add(unwrap(in.readObject()));
      }
      return values;
    }
  }

  static List<Field> fieldsOf(Class<?> type) {
    return Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass)
        .flatMap(each -> Stream.of(each.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .toList();
  }
}
