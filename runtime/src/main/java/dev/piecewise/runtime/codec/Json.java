package dev.piecewise.runtime.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.UncheckedIOException;

/** Records as operators see them: JSON, with names in snake case. */
public final class Json {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private Json() {}

  public static String write(Object value) {
    try {
      return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Reads a file. An unknown field is refused, since it is likely a typing error.
   *
   * @throws IllegalArgumentException with one sentence, if the text is no such value
   */
  public static <T> T read(String text, Class<T> type) {
    return type.cast(read(text, MAPPER.readerFor(type)));
  }

  /** Reads a node's reply. An unknown field is ignored, since a later release may have added it. */
  public static <T> T readReply(String text, Class<T> type) {
    return type.cast(
        read(
            text,
            MAPPER.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)));
  }

  private static Object read(String text, ObjectReader reader) {
    try {
      Object value = reader.readValue(text);
      if (value == null) {
        throw new IllegalArgumentException("it holds nothing");
      }
      return value;
    } catch (ValueInstantiationException failure) {
      throw new IllegalArgumentException(inOneLine(failure.getCause().getMessage()), failure);
    } catch (UnrecognizedPropertyException failure) {
      throw new IllegalArgumentException(
          inOneLine("there is no field \"" + failure.getPropertyName() + '"'), failure);
    } catch (JsonProcessingException failure) {
      throw new IllegalArgumentException(inOneLine(complaintOf(failure)), failure);
    }
  }

  private static String complaintOf(JsonProcessingException failure) {
    return failure instanceof InvalidFormatException wrong
            && wrong.getValue() instanceof Double
            && !wrong.getPath().isEmpty()
        ? "write \"%s\" as a whole number, with no point or exponent"
            .formatted(wrong.getPath().getLast().getFieldName())
        : failure.getOriginalMessage();
  }

  /** A complaint may quote the text. */
  private static String inOneLine(String complaint) {
    return String.valueOf(complaint).replaceAll("\\R", " ");
  }
}
