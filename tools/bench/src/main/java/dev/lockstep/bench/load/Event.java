package dev.lockstep.bench.load;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;

/**
 * One row of an {@link EventTable}. Every column derives from the two components.
 *
 * @param age the partition, in days before {@link #TODAY}
 */
record Event(int age, long eventId) {
  static final LocalDate TODAY = LocalDate.of(2027, 1, 1);
  static final String COLUMNS =
      "event_date, shipment_id, event_id, occurred_at, carrier_code, location, payload";
  static final int COLUMN_COUNT = 7;

  /** Computes the rows of {@link #bindRow} from a date and the first and last event id. */
  static final String GENERATOR_QUERY =
      """
      SELECT day, shipment, id, (day + id % 86400 * interval '1 second') AT TIME ZONE 'UTC',
        'C' || shipment % 40, substr('USDECNBRINNLSGZA', shipment::int % 8 * 2 + 1, 2) || '-' || shipment % 997,
        jsonb_build_object('status', 'in_transit', 'scanner', 'dock-' || shipment % 5000,
          'weight_grams', shipment % 30000)
      FROM (SELECT ?::date, generate_series(?::bigint, ?::bigint)) series (day, id),
        LATERAL (SELECT ((id * 2654435769 + (id * 2135587861 >> 32)) & 4294967295) >> 4) hash (shipment)
      """;

  private static final List<String> REGIONS =
      List.of("US", "DE", "CN", "BR", "IN", "NL", "SG", "ZA");

  static LocalDate getDate(int age) {
    return TODAY.minusDays(age);
  }

  /** Returns a hash, so that arrival order differs from key order. */
  long getShipmentId() {
    return (eventId * 0x9E3779B97F4A7C15L) >>> 36;
  }

  /** Returns 1, or 0 for a negative event id, whose row exists only after an upsert. */
  long getInitialRevision() {
    return eventId > 0 ? 1 : 0;
  }

  /** Binds the primary key to the three parameters after {@code offset}. */
  void bindKey(PreparedStatement statement, int offset) throws SQLException {
    statement.setObject(offset + 1, getDate(age));
    statement.setLong(offset + 2, getShipmentId());
    statement.setLong(offset + 3, eventId);
  }

  /** Binds {@link #COLUMNS} to the parameters after {@code offset}. */
  void bindRow(PreparedStatement statement, int offset) throws SQLException {
    bindKey(statement, offset);
    statement.setObject(offset + 4, getTime());
    statement.setString(offset + 5, getCarrier());
    statement.setString(offset + 6, getLocation());
    statement.setObject(offset + 7, getPayload(), Types.OTHER);
  }

  String formatCopyLine() {
    return getDate(age)
        + "\t"
        + getShipmentId()
        + "\t"
        + eventId
        + "\t"
        + getTime()
        + "\t"
        + getCarrier()
        + "\t"
        + getLocation()
        + "\t"
        + getPayload()
        + "\n";
  }

  private OffsetDateTime getTime() {
    return getDate(age)
        .atStartOfDay()
        .atOffset(ZoneOffset.UTC)
        .plusSeconds(Math.floorMod(eventId, 86_400));
  }

  private String getCarrier() {
    return "C" + (getShipmentId() % 40);
  }

  private String getLocation() {
    return REGIONS.get(Math.floorMod(getShipmentId(), REGIONS.size()))
        + "-"
        + (getShipmentId() % 997);
  }

  private String getPayload() {
    return "{\"status\": \"in_transit\", \"scanner\": \"dock-"
        + (getShipmentId() % 5000)
        + "\", \"weight_grams\": "
        + (getShipmentId() % 30_000)
        + "}";
  }
}
