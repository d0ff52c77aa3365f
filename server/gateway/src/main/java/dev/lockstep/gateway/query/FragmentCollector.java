package dev.lockstep.gateway.query;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of each fragment available to the final query. Small fragments become parameters
 * of that query, which needs no further round trip; large ones stream into {@link MergeTables}.
 */
final class FragmentCollector {
  private static final int MAX_INLINE_BYTES = 4 << 20;

  private final StatementBinder binder;
  private final int maxParameterCount;
  private final boolean inlinesUserTypes;
  private final Supplier<MergeTables> tablesFactory;
  private final List<Parameter> parameters;
  private @Nullable MergeTables tables;
  private long inlineBytes;

  FragmentCollector(
      StatementBinder binder,
      int maxParameterCount,
      boolean inlinesUserTypes,
      Supplier<MergeTables> tablesFactory) {
    this.binder = binder;
    this.maxParameterCount = maxParameterCount;
    this.inlinesUserTypes = inlinesUserTypes;
    this.tablesFactory = tablesFactory;
    this.parameters = new ArrayList<>(binder.parameters());
  }

  /** Reads all of {@code rows} and returns a table name or a subquery that yields them. */
  String collectFragment(Fragment fragment, Supplier<@Nullable Message> rows) {
    boolean canInline =
        inlinesUserTypes || fragment.typeOids().stream().allMatch(StatementBinder::isBuiltInType);
    int columnCount = Math.max(1, fragment.typeOids().size());
    int maxRowCount = canInline ? (maxParameterCount - parameters.size()) / columnCount : 0;
    List<Message> bufferedRows = new ArrayList<>();
    for (Message row = rows.get(); row != null; row = rows.get()) {
      bufferedRows.add(row);
      inlineBytes += row.body().length;
      if (bufferedRows.size() > maxRowCount || inlineBytes > MAX_INLINE_BYTES) {
        return openTables().createTable(fragment, binder, bufferedRows, rows);
      }
    }
    return "((" + fragment.emptyQuery() + ")" + renderRows(fragment, bufferedRows) + ")";
  }

  /** The union with the empty query gives the values their column names and collations. */
  private String renderRows(Fragment fragment, List<Message> rows) {
    if (rows.isEmpty()) {
      return "";
    } else if (fragment.typeOids().isEmpty()) {
      return " UNION ALL SELECT FROM pg_catalog.generate_series(1, " + rows.size() + ")";
    }
    StringJoiner text = new StringJoiner(",", " UNION ALL VALUES ", "");
    for (Message row : rows) {
      StringJoiner placeholders = new StringJoiner(",", "(", ")");
      List<byte @Nullable []> values = DataRows.decodeValues(row);
      for (int index = 0; index < values.size(); index++) {
        parameters.add(new Parameter(fragment.typeOids().get(index), true, values.get(index)));
        placeholders.add("$" + parameters.size());
      }
      text.add(placeholders.toString());
    }
    return text.toString();
  }

  /** Returns a binder with the client's parameters followed by the collected values. */
  StatementBinder getFinalBinder() {
    return new StatementBinder(binder.versions(), parameters);
  }

  /** Returns the tables, or null if no fragment needed one. */
  @Nullable MergeTables getTables() {
    return tables;
  }

  MergeTables openTables() {
    tables = tables == null ? tablesFactory.get() : tables;
    return tables;
  }
}
