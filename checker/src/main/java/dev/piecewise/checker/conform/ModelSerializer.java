package dev.piecewise.checker.conform;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.ReferenceResolver;
import com.esotericsoftware.kryo.Registration;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.MapSerializer;
import com.esotericsoftware.kryo.util.DefaultClassResolver;
import com.esotericsoftware.kryo.util.DefaultInstantiatorStrategy;
import com.esotericsoftware.kryo.util.MapReferenceResolver;
import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Bytes;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.regex.Pattern;
import org.objenesis.strategy.StdInstantiatorStrategy;

/** Turns the objects of models into bytes and back, so that their authors write no such code. */
final class ModelSerializer {
  /** The values and collections of the JDK and of the machine API, and arrays of primitives. */
  private static final Pattern PLAIN =
      Pattern.compile(
          """
          \\[+[ZBCSIJFD] | dev\\.piecewise\\.machine\\.[\\w$]+
          | java\\.lang\\.(Object|Class|String|Boolean|Byte|Character|Short|Integer|Long|Float|Double)
          | java\\.math\\.Big(Integer|Decimal) | java\\.time\\.(Duration|Instant)
          | java\\.util\\.(ArrayList|LinkedList|ArrayDeque|PriorityQueue|BitSet|Optional\\w*
            | (Hash|LinkedHash|Tree|Enum|RegularEnum)(Map|Set) | (Immutable)?Collections\\$\\w+
            | Arrays\\$ArrayList | Comparators\\$NaturalOrderComparator)
          """,
          Pattern.COMMENTS);

  /** These and their nested classes are all of the checker that an excerpt holds. */
  private static final List<Class<?>> OWN =
      List.of(
          ViolationExcerpt.class,
          RecordedStep.class,
          GuidedValidator.class,
          SearchingValidator.class,
          Boundary.class,
          CrashRule.class,
          ExpectedSends.class,
          ModelStepContext.class);

  /** A file names a class that is no part of a model. Nothing of that class has run. */
  static final class ForeignClass extends RuntimeException {
    ForeignClass(String name) {
      super(name);
    }
  }

  private ModelSerializer() {}

  /** Equal keys give equal bytes, whatever objects they share. */
  static Kryo forScratchKeys() {
    return forScratch(null);
  }

  /** What is shared within a value stays shared. */
  static Kryo forScratchValues() {
    return forScratch(
        new MapReferenceResolver() {
          /** An object that is built from its parts does not yet exist while they are read. */
          @Override
          @SuppressWarnings("rawtypes") // As in the library.
          public Object getReadObject(Class type, int id) {
            Object shared = super.getReadObject(type, id);
            if (shared == null) {
              throw new KryoException("an immutable " + type.getName() + " leads to itself");
            }
            return shared;
          }
        });
  }

  /** Classes get numbers as they are met, so only this object can read what it writes. */
  private static Kryo forScratch(ReferenceResolver references) {
    return prepared(
        new Kryo(references) {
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

  /** Classes are named, and shared objects stay shared. It reads no name that it does not know. */
  static Kryo forFiles(Collection<String> packages) {
    var names =
        new DefaultClassResolver() {
          /** The library asks this first, and loads the class only if it returns null. */
          @Override
          protected Class<?> getTypeByName(String name) {
            if (!isKnown(name.replaceFirst("^\\[+L(.*);$", "$1"), packages)) {
              throw new ForeignClass(name);
            }
            return super.getTypeByName(name);
          }
        };
    Kryo kryo =
        prepared(
            new Kryo(names, new MapReferenceResolver()) {
              @Override
              @SuppressWarnings("rawtypes") // As in the library.
              public Registration writeClass(Output out, Class type) {
                return super.writeClass(
                    out, type == null ? null : ObjectSnapshot.ordinaryClassOf(type));
              }
            });
    kryo.setRegistrationRequired(false);
    return kryo;
  }

  private static boolean isKnown(String name, Collection<String> packages) {
    return PLAIN.matcher(name).matches()
        || OWN.stream().anyMatch(it -> (name + "$").startsWith(it.getName() + "$"))
        || packages.stream().anyMatch(it -> name.startsWith(it + "."));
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
    kryo.addDefaultSerializer(EnumMap.class, new EnumMaps());
    return kryo;
  }

  /** The library's own cannot write an empty one. */
  @SuppressWarnings({"rawtypes", "unchecked"}) // The type of the keys is read from the file.
  private static final class EnumMaps extends MapSerializer<EnumMap> {
    @Override
    protected void writeHeader(Kryo kryo, Output out, EnumMap map) {
      try {
        kryo.writeClass(
            out,
            (Class<?>)
                Agent.trustedLookup()
                    .findVarHandle(EnumMap.class, "keyType", Class.class)
                    .get(map));
      } catch (ReflectiveOperationException e) {
        throw new KryoException(e);
      }
    }

    @Override
    protected EnumMap create(Kryo kryo, Input in, Class<? extends EnumMap> type, int size) {
      return new EnumMap(kryo.readClass(in).getType());
    }
  }
}
