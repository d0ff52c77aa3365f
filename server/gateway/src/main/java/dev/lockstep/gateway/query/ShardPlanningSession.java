package dev.lockstep.gateway.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import dev.lockstep.sql.merge.PlanningSession;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the planner's requests on one shard.
 *
 * @param inTransaction whether the session is in the client's transaction, where each request needs
 *     a savepoint because a rejected candidate would abort it
 * @param descriptions earlier results, which queries that differ only in their WHERE clauses share
 */
record ShardPlanningSession(
    ShardSession session,
    StatementBinder binder,
    boolean inTransaction,
    Cache<StatementTemplate, List<Column>> descriptions)
    implements PlanningSession {
  static List<Field> readFields(Response response) {
    Message description = response.awaitRowDescription();
    return description == null ? List.of() : Field.decodeRowDescription(description);
  }

  static List<Column> toColumns(List<Field> fields) {
    return fields.stream().map(field -> new Column(field.name(), field.typeOid())).toList();
  }

  Response describeStatement(String sql) {
    Response response = session.describeStatement(binder.createTemplate(sql, Access.READ, false));
    response.awaitCompletion();
    return response;
  }

  @Override
  public List<Column> describeQuery(String sql) {
    StatementTemplate key = binder.createTemplate(sql, Access.READ, false);
    List<Column> columns = descriptions.getIfPresent(key);
    if (columns == null) {
      columns = runRequest(() -> toColumns(readFields(describeStatement(sql))));
      descriptions.put(key, columns);
    }
    return columns;
  }

  @Override
  public List<@Nullable String> evaluateRow(String sql) {
    return runRequest(
        () -> {
          Response response = session.executeStatement(binder.bindStatement(sql, Formats.TEXT));
          Message row = response.readRow();
          response.awaitCompletion();
          List<@Nullable String> values = new ArrayList<>();
          if (row != null) {
            DataRows.decodeValues(row)
                .forEach(value -> values.add(value == null ? null : new String(value, UTF_8)));
          }
          return values;
        });
  }

  private <T> T runRequest(Supplier<T> request) {
    runSavepointCommand("SAVEPOINT");
    try {
      T result = request.get();
      runSavepointCommand("RELEASE");
      return result;
    } catch (PostgresException error) {
      if (!Rejections.isRejection(error)) {
        throw error;
      }
      runSavepointCommand("ROLLBACK TO");
      runSavepointCommand("RELEASE");
      throw Rejections.toSqlException(error);
    }
  }

  private void runSavepointCommand(String command) {
    if (inTransaction) {
      session.executeSql(command + " lockstep_planning").awaitCompletion();
    }
  }
}
