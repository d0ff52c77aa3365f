package dev.lockstep.wire.link;

import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a shard's type OIDs inside the binary arrays and composites of one result by those that
 * clients see. Not thread-safe.
 */
public final class RowTranslator {
  /** The binary format of a type. */
  public enum Layout {
    ARRAY,
    RECORD,
    RECORD_RANGE,
    RECORD_MULTIRANGE,
    ARRAY_RANGE,
    ARRAY_MULTIRANGE,
    OPAQUE
  }

  private static final int RECORD_OID = 2249;
  private static final int RECORD_ARRAY_OID = 2287;
  private final TypeTranslator types;
  private final List<Layout> columnLayouts = new ArrayList<>();

  /** These also keep the failed lookups, which would otherwise be repeated for each row. */
  private final Map<Integer, Layout> layouts = new HashMap<>();

  private final Map<Integer, Integer> clientOids = new HashMap<>();

  private RowTranslator(TypeTranslator types) {
    this.types = types;
  }

  /** Returns null if the rows of the shard's {@code description} need no translation. */
  static @Nullable RowTranslator forDescription(TypeTranslator types, Message description) {
    if (types.shardId() == 0) {
      return null;
    }
    RowTranslator translator = new RowTranslator(types);
    boolean hasNestedOids = false;
    for (Field field : Field.decodeRowDescription(description)) {
      Layout layout = field.binary() ? translator.findLayout(field.typeOid()) : Layout.OPAQUE;
      translator.columnLayouts.add(layout);
      hasNestedOids |= layout != Layout.OPAQUE;
    }
    return hasNestedOids ? translator : null;
  }

  private Layout findLayout(int oid) {
    if (TypeTranslator.isUserDefined(oid)) {
      return layouts.computeIfAbsent(oid, _ -> types.owner().findTypeLayout(oid, types.shardId()));
    }
    return switch (oid) {
      case RECORD_OID -> Layout.RECORD;
      case RECORD_ARRAY_OID -> Layout.ARRAY;
      default -> Layout.OPAQUE;
    };
  }

  /** Modifies a DataRow in place. */
  void translateRow(Message row) {
    ByteBuffer buffer = ByteBuffer.wrap(row.body()).position(Short.BYTES);
    columnLayouts.forEach(layout -> translateValue(buffer, layout));
  }

  /** Advances {@code buffer} over one value and its length. */
  private void translateValue(ByteBuffer buffer, Layout layout) {
    int length = Math.max(0, buffer.getInt());
    int end = buffer.position() + length;
    if (length > 0 && layout == Layout.RECORD) {
      for (int fieldCount = buffer.getInt(); fieldCount > 0; fieldCount--) {
        translateValue(buffer, translateOid(buffer));
      }
    } else if (length > 0 && layout == Layout.ARRAY) {
      // Dimension count, whether NULL occurs, element type, and two integers for each dimension.
      int dimensionCount = buffer.getInt();
      buffer.getInt();
      Layout elementLayout = translateOid(buffer);
      buffer.position(buffer.position() + 2 * Integer.BYTES * dimensionCount);
      while (elementLayout != Layout.OPAQUE && buffer.position() < end) {
        translateValue(buffer, elementLayout);
      }
    } else if (length > 0 && layout != Layout.OPAQUE) {
      // A range has one byte of flags before its bounds, and a multirange a count before its
      // ranges.
      boolean isRange = layout == Layout.RECORD_RANGE || layout == Layout.ARRAY_RANGE;
      buffer.position(buffer.position() + (isRange ? 1 : Integer.BYTES));
      while (buffer.position() < end) {
        translateValue(
            buffer,
            switch (layout) {
              case RECORD_RANGE -> Layout.RECORD;
              case ARRAY_RANGE -> Layout.ARRAY;
              case RECORD_MULTIRANGE -> Layout.RECORD_RANGE;
              default -> Layout.ARRAY_RANGE;
            });
      }
    }
    buffer.position(end);
  }

  private Layout translateOid(ByteBuffer buffer) {
    int oid = buffer.getInt(buffer.position());
    buffer.putInt(clientOids.computeIfAbsent(oid, types::toClientOid));
    return findLayout(oid);
  }
}
