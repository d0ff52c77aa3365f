package dev.lockstep.core.model;

import dev.lockstep.core.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of a discrete key that a partition accepts. */
public sealed interface DiscreteBound {
  /** {@code value} is null for SQL NULL. */
  boolean containsValue(@Nullable KeyValue value);

  boolean overlapsBound(DiscreteBound other);

  /** {@code FOR VALUES WITH (MODULUS modulus, REMAINDER remainder)}. */
  @TypeName("Hash")
  record Hash(int modulus, int remainder) implements DiscreteBound {
    @Override
    public boolean containsValue(@Nullable KeyValue value) {
      return (value == null ? 0 : Long.remainderUnsigned(value.hash(), modulus)) == remainder;
    }

    /** Returns whether one modulus divides the other, as PostgreSQL requires of siblings. */
    public boolean hasCompatibleModulus(Hash other) {
      return modulus % other.modulus == 0 || other.modulus % modulus == 0;
    }

    /** Bounds with incompatible moduli count as overlapping. */
    @Override
    public boolean overlapsBound(DiscreteBound other) {
      return !(other instanceof Hash hash)
          || !hasCompatibleModulus(hash)
          || (remainder - hash.remainder) % Math.min(modulus, hash.modulus) == 0;
    }
  }

  /** {@code FOR VALUES IN (texts)}; each is a {@link KeyValue#text}, or null for SQL NULL. */
  @TypeName("Values")
  record Values(List<@Nullable String> texts) implements DiscreteBound {
    public Values {
      texts = Collections.unmodifiableList(new ArrayList<>(new LinkedHashSet<>(texts)));
    }

    @Override
    public boolean containsValue(@Nullable KeyValue value) {
      return texts.contains(value == null ? null : value.text());
    }

    @Override
    public boolean overlapsBound(DiscreteBound other) {
      return !(other instanceof Values values) || !Collections.disjoint(texts, values.texts);
    }
  }
}
