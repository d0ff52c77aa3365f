package dev.lockstep.common;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON encoding of records. Only record components are written. An implementation of a sealed
 * interface carries its simple class name in the property {@code @type}, so the names of such
 * classes are part of the durable formats.
 */
public final class Json {
  /** For callers that require trees or pretty printing. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .annotationIntrospector(new SealedTypeIntrospector())
          .accessorNaming(new ComponentNaming())
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Json() {}

  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public static String toText(Object value) {
    return new String(toBytes(value), StandardCharsets.UTF_8);
  }

  public static <T> T fromBytes(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "invalid JSON for " + type.getSimpleName() + ": " + failure.getMessage(), failure);
    }
  }

  public static <T> T fromText(String json, Class<T> type) {
    return fromBytes(json.getBytes(StandardCharsets.UTF_8), type);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  private static final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      Class<?> type = annotated.getRawType();
      boolean polymorphic =
          type.isRecord()
              ? Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed)
              : type.isInterface() && type.isSealed();
      return annotated instanceof AnnotatedClass && polymorphic
          ? JsonTypeInfo.Value.from(getClass().getAnnotation(JsonTypeInfo.class))
          : super.findPolymorphicTypeInfo(config, annotated);
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
      Class<?>[] subtypes = annotated.getRawType().getPermittedSubclasses();
      return subtypes == null
          ? super.findSubtypes(annotated)
          : Arrays.stream(subtypes).map(NamedType::new).toList();
    }
  }

  private static final class ComponentNaming extends DefaultAccessorNamingStrategy.Provider {
    @Override
    public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass recordClass) {
      return new AccessorNamingStrategy.Base() {
        @Override
        public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
          return Arrays.stream(recordClass.getRawType().getRecordComponents())
                  .anyMatch(component -> component.getName().equals(name))
              ? name
              : null;
        }
      };
    }
  }
}
