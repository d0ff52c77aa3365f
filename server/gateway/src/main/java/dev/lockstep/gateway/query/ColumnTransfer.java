package dev.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.ObjectIdentifierTypes;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.route.InsertTarget;
import dev.lockstep.sql.route.Route;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one source column of an {@code INSERT ... SELECT} travel to the target's shard,
 * so that it applies the assignment cast of one PostgreSQL.
 *
 * @param typeOid the declared type of the parameters; 0 to infer it
 * @param castSuffix the text that follows each placeholder
 */
record ColumnTransfer(int typeOid, boolean binary, String castSuffix) {
  private static final int TEXT_OID = 25;
  private static final ColumnTransfer UNTYPED_TEXT = new ColumnTransfer(0, false, "");

  private static final Pattern TRAILING_NUMBER =
      Pattern.compile("(?i)(^|[\\s@])[-+]?[\\d.]+\\s*(ago\\s*)?$");
  private static final Pattern TWO_PART_TIME = Pattern.compile("(?<![:\\d])\\d+:\\d+(?![:.\\d])");

  /** Selects the type's name, whether it has a cast, and whether its text can lose information. */
  private static final String TYPE_QUERY =
      """
      SELECT pg_catalog.format_type(t.oid, NULL),
        EXISTS (SELECT FROM pg_catalog.pg_cast WHERE castsource = t.oid AND castcontext <> 'e'),
        typsend::pg_catalog.oid <> 0 AND (pg_catalog.current_setting('DateStyle') NOT LIKE 'ISO%'
          OR pg_catalog.current_setting('extra_float_digits')::pg_catalog.int4 <= 0
          OR pg_catalog.current_setting('array_nulls') = 'off')
      FROM pg_catalog.pg_type t WHERE t.oid = pg_catalog.pg_typeof($1)
      """;

  static List<ColumnTransfer> planColumns(
      Route.InsertSelect route, List<Field> fields, QueryContext context) {
    InsertTarget target = route.target();
    List<String> columns = target.getColumnNames(fields.size());
    List<ColumnTransfer> transfers = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      int typeOid = fields.get(index).typeOid();
      String column = columns.get(index);
      if (typeOid == TEXT_OID) {
        transfers.add(planText(target, column, target.insert().findOutputs(index, fields.size())));
      } else if (ObjectIdentifierTypes.containsType(typeOid)) {
        transfers.add(planObjectName(target, column));
      } else if (StatementBinder.isBuiltInType(typeOid)) {
        transfers.add(new ColumnTransfer(typeOid, true, ""));
      } else {
        transfers.add(planUserType(route, column, typeOid, context));
      }
    }
    return transfers;
  }

  /** A constant is described as text, but the INSERT reads it as a value of the target's type. */
  private static ColumnTransfer planText(InsertTarget target, String column, List<Node> outputs) {
    String columnType = target.getColumnType(column);
    boolean mayBeConstant = false;
    for (Node output : outputs) {
      if (output.hasKind(NodeKind.STRING)
          && dependsOnFields(Expressions.getValue(output), columnType)) {

        throw SqlException.createUnsupported(
            "INSERT ... SELECT cannot assign the constant %s to column \"%s\" of type %s"
                .formatted(output, column, columnType),
            "Cast the constant to the column's type.");
      }
      mayBeConstant |=
          output.hasKind(NodeKind.STRING)
              || output.hasKind(NodeKind.NULL)
              || output.hasKind(NodeKind.PARAMETER);
    }
    return mayBeConstant || target.isStringColumn(column)
        ? UNTYPED_TEXT
        : new ColumnTransfer(TEXT_OID, true, "");
  }

  /** The fields of an interval type give a constant its last unit, but not a parameter. */
  private static boolean dependsOnFields(String constant, String type) {
    return (type.matches("interval [a-z ]*(year|month|day|hour|minute)")
            && TRAILING_NUMBER.matcher(constant).find())
        || (type.startsWith("interval minute to second") && TWO_PART_TIME.matcher(constant).find());
  }

  private static ColumnTransfer planObjectName(InsertTarget target, String column) {
    if (!target.isStringColumn(column)
        && !target.getColumnType(column).matches("reg[a-z]+(\\[])?|text\\[]")) {
      throw SqlException.createUnsupported(
          "INSERT ... SELECT cannot assign an object identifier, such as a regclass, to column \"%s\""
              .formatted(column),
          "Cast the value to the column's type.");
    }
    return UNTYPED_TEXT;
  }

  /** A cast names the type, because its OID differs between shards. */
  private static ColumnTransfer planUserType(
      Route.InsertSelect route, String column, int typeOid, QueryContext context) {
    StatementBinder binder =
        new StatementBinder(context.getVersions(), List.of(new Parameter(typeOid, false, null)));
    Response response =
        context
            .getSession(route.source().getMergeShardId(), true)
            .executeStatement(binder.bindStatement(TYPE_QUERY, Formats.TEXT));
    Message row = requireNonNull(response.readRow());
    response.awaitCompletion();
    boolean binary = "t".equals(DataRows.decodeText(row, 2));
    // A conversion through the text form also works for a type that only shard 0 has.
    boolean convertsByText =
        route.target().isStringColumn(column) && !"t".equals(DataRows.decodeText(row, 1));
    return convertsByText
        ? UNTYPED_TEXT
        : new ColumnTransfer(0, binary, "::" + DataRows.decodeText(row, 0));
  }

  Parameter createParameter(byte @Nullable [] value) {
    return new Parameter(typeOid, binary, value);
  }
}
