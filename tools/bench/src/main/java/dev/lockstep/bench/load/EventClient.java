package dev.lockstep.bench.load;

import dev.lockstep.bench.load.WriteLedger.Outcome;
import dev.lockstep.bench.load.WriteLedger.RevisionBounds;
import dev.lockstep.core.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** The operations of the workload on one connection. Each checks its answer. */
final class EventClient {
  private static final double TODAY_FRACTION = 0.9;
  private static final int MAX_HOT_KEY_COUNT = 10_000;
  private static final int HISTORY_DAYS = 7;
  private static final String ROW = "(?, ?, ?, ?, ?, ?, ?)";
  private static final String WHERE_KEY =
      " WHERE event_date = ? AND shipment_id = ? AND event_id = ?";

  private final EventTable table;
  private final WriteLedger ledger;
  private final Consumer<String> violations;
  private final int rowsPerInsert;
  private final boolean isOnlyHost;
  private final PreparedStatement insert;
  private final PreparedStatement update;
  private final PreparedStatement upsert;
  private final PreparedStatement pointRead;
  private final PreparedStatement historyRead;
  private Event lastWrittenEvent = new Event(0, 0);

  EventClient(
      Connection connection,
      EventTable table,
      int rowsPerInsert,
      LoadShare share,
      TrafficRecord record)
      throws SQLException {
    this.table = table;
    this.ledger = record.getLedger();
    this.violations = record::recordViolation;
    this.isOnlyHost = share.hostCount() == 1;
    this.rowsPerInsert = rowsPerInsert;
    String name = table.name();
    String insertRow = "INSERT INTO " + name + " (" + Event.COLUMNS + ") VALUES " + ROW;
    insert = connection.prepareStatement(insertRow + (", " + ROW).repeat(rowsPerInsert - 1));
    update =
        connection.prepareStatement("UPDATE " + name + " SET revision = revision + 1" + WHERE_KEY);
    upsert =
        connection.prepareStatement(
            insertRow
                + " ON CONFLICT (event_date, shipment_id, event_id) DO UPDATE SET revision = "
                + name
                + ".revision + 1");
    pointRead = connection.prepareStatement("SELECT revision FROM " + name + WHERE_KEY);
    historyRead =
        connection.prepareStatement(
            "SELECT event_date, location FROM "
                + name
                // A range on the first key column would scan today's whole index.
                + " WHERE shipment_id = ? AND event_id = ? AND event_date IN (?"
                + ", ?".repeat(HISTORY_DAYS - 1)
                + ")");
  }

  /** Returns the first row of the last write, even if that failed. */
  Event getLastWrittenEvent() {
    return lastWrittenEvent;
  }

  /** Inserts new events of one day in one statement. */
  void insertEvents(int age) throws SQLException {
    List<Event> events = new ArrayList<>(rowsPerInsert);
    for (int index = 0; index < rowsPerInsert; index++) {
      events.add(ledger.allocateEvent(age));
      events.getLast().bindRow(insert, index * Event.COLUMN_COUNT);
    }
    lastWrittenEvent = events.getFirst();
    executeWrite(
        insert,
        rowsPerInsert,
        outcome -> events.forEach(event -> ledger.recordInsert(event, outcome)));
  }

  void updateEvent(int age) throws SQLException {
    Event event = new Event(age, drawHotKey());
    event.bindKey(update, 0);
    incrementRevision(update, event);
  }

  void upsertEvent(int age) throws SQLException {
    Event event = new Event(age, -drawHotKey());
    event.bindRow(upsert, 0);
    incrementRevision(upsert, event);
  }

  /** Reads a hot row, which must reflect every update acknowledged to this host before. */
  void readEvent(int age) throws SQLException {
    Event event = new Event(age, drawHotKey());
    RevisionBounds bounds = ledger.getBounds(event);
    long minimum = bounds.minimum().get();
    event.bindKey(pointRead, 0);
    try (ResultSet rows = pointRead.executeQuery()) {
      long revision = rows.next() ? rows.getLong(1) : 0;
      if (revision < minimum || (isOnlyHost && revision > bounds.maximum().get())) {
        violations.accept(
            "a read of %s returned revision %d; expected %d to %s"
                .formatted(event, revision, minimum, bounds.maximum()));
      }
    }
  }

  /** Reads one shipment's events of a week, which lie on several shards. */
  void readHistory(int newestAge) throws SQLException {
    int dayCount = Math.min(HISTORY_DAYS, table.partitionCount() - newestAge);
    Event newest = new Event(newestAge, drawHotKey());
    historyRead.setLong(1, newest.getShipmentId());
    historyRead.setLong(2, newest.eventId());
    for (int index = 0; index < HISTORY_DAYS; index++) {
      historyRead.setObject(3 + index, Event.getDate(newestAge + Math.min(index, dayCount - 1)));
    }
    int rowCount = 0;
    try (ResultSet rows = historyRead.executeQuery()) {
      while (rows.next()) {
        rowCount++;
      }
    }
    checkRowCount(historyRead, rowCount, dayCount);
  }

  private void incrementRevision(PreparedStatement statement, Event event) throws SQLException {
    RevisionBounds bounds = ledger.getBounds(event);
    lastWrittenEvent = event;
    bounds.beginIncrement();
    executeWrite(statement, 1, bounds::endIncrement);
  }

  private void executeWrite(
      PreparedStatement statement, int expectedRowCount, Consumer<Outcome> recorder)
      throws SQLException {
    try {
      checkRowCount(statement, statement.executeUpdate(), expectedRowCount);
      recorder.accept(Outcome.ACKNOWLEDGED);
    } catch (SQLException failure) {
      String state = failure.getSQLState();
      boolean unknown =
          state == null
              || state.startsWith("08")
              || state.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN);
      recorder.accept(unknown ? Outcome.UNKNOWN : Outcome.REFUSED);
      throw failure;
    }
  }

  private void checkRowCount(PreparedStatement statement, int actual, int expected) {
    if (actual != expected) {
      violations.accept("row count %d, expected %d: %s".formatted(actual, expected, statement));
    }
  }

  /** Draws the partition of an operation while the partition {@code currentAge} is today's. */
  int drawAge(int currentAge) {
    int olderCount = table.partitionCount() - 1 - currentAge;
    return olderCount == 0 || ThreadLocalRandom.current().nextDouble() < TODAY_FRACTION
        ? currentAge
        : currentAge + drawZipf(olderCount);
  }

  private int drawHotKey() {
    return drawZipf(Math.min(MAX_HOT_KEY_COUNT, table.rowsPerPartition()));
  }

  /** Draws from 1 to {@code maximum}, with a probability close to inverse proportion. */
  private static int drawZipf(int maximum) {
    return (int) Math.pow(maximum + 1, ThreadLocalRandom.current().nextDouble());
  }
}
