package dev.lockstep.common;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import dev.lockstep.core.OptionalField;
import dev.lockstep.core.TypeName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON encoding of records. Only record components are written, and each is required unless it
 * is an {@link OptionalField}. Unknown properties are ignored, so that nodes of two releases can
 * communicate. An implementation of a sealed interface has the property {@code @type}: its {@link
 * TypeName}, which stored types must declare, or else its simple class name.
 */
public final class Json {
  /** For callers that require trees or pretty printing. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .annotationIntrospector(new RecordIntrospector())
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
  private static final class RecordIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public @Nullable Boolean hasRequiredMarker(AnnotatedMember member) {
      return isRecordParameter(member)
          ? Boolean.valueOf(!member.hasAnnotation(OptionalField.class))
          : super.hasRequiredMarker(member);
    }

    @Override
    public JsonSetter.Value findSetterInfo(Annotated annotated) {
      Class<?> type = annotated.getRawType();
      if (isRecordParameter(annotated)) {
        boolean optional = annotated.hasAnnotation(OptionalField.class);
        if (optional
            && (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))) {
          return JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
        }
        if (!optional && type.isPrimitive()) {
          return JsonSetter.Value.forValueNulls(Nulls.FAIL);
        }
      }
      return super.findSetterInfo(annotated);
    }

    private static boolean isRecordParameter(Annotated annotated) {
      return annotated instanceof AnnotatedParameter parameter
          && parameter.getDeclaringClass().isRecord();
    }

    @Override
    public @Nullable String findTypeName(AnnotatedClass type) {
      TypeName name = type.getAnnotation(TypeName.class);
      return name == null ? super.findTypeName(type) : name.value();
    }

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
