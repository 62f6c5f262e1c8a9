package dev.piecewise.checker.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.AbstractMap;
import java.util.Comparator;
import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** The JDK's classes, other than containers, that may be part of a state. */
final class JdkTypes {
  private static final Set<Class<?>> VALUES =
      Set.of(
          String.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          Currency.class,
          Locale.class,
          URI.class,
          UUID.class,
          Duration.class,
          Instant.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          ZoneOffset.class,
          Period.class,
          YearMonth.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          Class.class);

  private static final Set<Class<?>> PLAIN_OBJECTS =
      Set.of(
          AtomicBoolean.class,
          AtomicInteger.class,
          AtomicLong.class,
          AtomicReference.class,
          Random.class,
          AbstractMap.SimpleEntry.class,
          Map.entry(0, 0).getClass());

  private static final Set<Class<?>> WRAPPED_COMPARATORS =
      Set.of(
          String.CASE_INSENSITIVE_ORDER.reversed().getClass(),
          Comparator.nullsFirst(null).getClass());

  private JdkTypes() {}

  static boolean isValue(Class<?> type) {
    return VALUES.contains(type);
  }

  /** Whether the JDK keeps just one object for this value. */
  static boolean isCanonical(Object value) {
    return switch (value) {
      case Enum<?> _, Class<?> _, Currency _, Boolean _, Byte _ -> true;
      case Short _, Integer _, Long _ ->
          ((Number) value).longValue() == ((Number) value).byteValue();
      case Character character -> character <= Byte.MAX_VALUE;
      default -> false;
    };
  }

  /** Whether it can be copied field by field. */
  static boolean isPlainObject(Class<?> type) {
    return PLAIN_OBJECTS.contains(type);
  }

  /** Whether it is a function, whose constructor takes what it captures. */
  static boolean isFunction(Class<?> type) {
    return (type.isHidden() && type.getClassLoader() == null) || WRAPPED_COMPARATORS.contains(type);
  }
}
