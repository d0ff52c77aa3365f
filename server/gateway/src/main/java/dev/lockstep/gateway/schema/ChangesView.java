package dev.lockstep.gateway.schema;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.common.Json;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.GatewayServices;
import dev.lockstep.sql.SqlException;
import java.util.List;

/** Renders {@code lockstep.changes} as a constant query, which a shard then filters and sorts. */
public final class ChangesView {
  private static final int MAX_ROW_COUNT = 1000;
  private static final String COLUMNS =
      "id text, \"table\" text, state text, phase text, percent float8, epoch int8, reason text,"
          + " waiting_for text, strategy text, statements text[], submitted_at timestamptz,"
          + " decided_at timestamptz";

  private ChangesView() {}

  public static String buildQuery(GatewayServices services) {
    var rows = Json.MAPPER.createArrayNode();
    for (ChangeStatus status : listChanges(services)) {
      var row = rows.addObject();
      row.put("id", status.id()).put("table", status.table()).put("state", status.state().name());
      row.put("phase", status.phase())
          .put("percent", status.isPercentKnown() ? Double.valueOf(status.percent()) : null)
          .put("epoch", status.epoch());
      row.put("reason", status.reason()).put("waiting_for", status.waitingFor());
      row.putPOJO("strategy", status.strategy()).putPOJO("statements", status.statements());
      row.put("submitted_at", status.submittedAt()).put("decided_at", status.decidedAt());
    }
    return "SELECT * FROM pg_catalog.json_to_recordset(%s) AS changes (%s)"
        .formatted(Sql.quoteLiteral(Json.toText(rows)), COLUMNS);
  }

  private static List<ChangeStatus> listChanges(GatewayServices services) {
    try {
      return services.changes().listChanges(MAX_ROW_COUNT);
    } catch (MetadataUnavailableException failure) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the state of changes is UNKNOWN: " + failure.getMessage(),
          null);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the gateway is stopping", null);
    }
  }
}
