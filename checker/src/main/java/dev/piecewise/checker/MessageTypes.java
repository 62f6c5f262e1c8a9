package dev.piecewise.checker;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What an interface's types say about its messages, so that nobody has to declare it. */
final class MessageTypes {
  private MessageTypes() {}

  /** The leaves of an interface's sealed hierarchy. */
  static List<Class<?>> of(Interface<?> face) {
    return leaves(face.messages()).toList();
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(MessageTypes::leaves)
        : Stream.of(type);
  }

  /** Whether a message has room for a reference with an interface's type. */
  static boolean canCarry(Class<?> message, Interface<?> face) {
    return canCarry(message, face.messages(), new HashSet<>());
  }

  private static boolean canCarry(Type type, Class<?> target, Set<Type> visited) {
    if (!visited.add(type)) {
      return false;
    }
    if (type instanceof ParameterizedType generic) {
      return generic.getRawType() == Ref.class
          ? generic.getActualTypeArguments()[0].equals(target)
          : Stream.of(generic.getActualTypeArguments())
              .anyMatch(each -> canCarry(each, target, visited));
    }
    return type instanceof Class<?> plain
        && leaves(plain)
            .filter(Class::isRecord)
            .flatMap(leaf -> Stream.of(leaf.getRecordComponents()))
            .anyMatch(component -> canCarry(component.getGenericType(), target, visited));
  }
}
