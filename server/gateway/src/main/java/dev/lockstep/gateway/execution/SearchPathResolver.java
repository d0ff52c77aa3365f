package dev.lockstep.gateway.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.routing.StatementCache;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.sql.MaintenanceStatement;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SearchPath;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.catalog.CatalogRewriter;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.route.Router;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Qualifies the names of sharded relations with the schema that the session's search path selects.
 * Routing ignores the search path, and an adopted server can have the same name in other schemas.
 */
record SearchPathResolver(Session session) {
  /**
   * Shard 0 lacks the partitions of other shards, so the table's schema, $2, always matches. A name
   * that is not on the path gets a schema in which PostgreSQL reports it as missing.
   */
  private static final String FIND_SCHEMA =
      """
      SELECT coalesce((
        SELECT nspname FROM pg_catalog.unnest(pg_catalog.current_schemas(true)) WITH ORDINALITY path (nspname, rank)
          JOIN pg_catalog.pg_namespace n USING (nspname)
        WHERE nspname = $2 OR EXISTS (SELECT FROM pg_catalog.pg_class WHERE relname = $1 AND relnamespace = n.oid)
        ORDER BY rank LIMIT 1), pg_catalog.current_schema(), 'pg_catalog')
      """;

  /** Returns {@code analyzed} itself if the search path cannot affect its routing. */
  AnalyzedStatement qualifyNames(AnalyzedStatement analyzed) {
    String searchPath = session.getSettings().get("search_path");
    if (searchPath == null || searchPath.equals(SessionSettings.DEFAULT_SEARCH_PATH)) {
      return analyzed;
    }
    Statement statement = analyzed.getStatement();
    StatementCache statements = session.getServices().statements();
    List<QualifiedName> ddlTargets = findDdlTargets(statement);
    if (!ddlTargets.isEmpty()) {
      session.refreshCatalog();
    }
    Router router = statements.getRouter();
    // A shard resolves the names in a query on a table of Lockstep's own servers by itself.
    boolean resolvesQuery =
        statement instanceof Statement.CopyFrom
            || router.getCatalog().tables().stream().anyMatch(Table::isAdopted);
    List<QualifiedName> accessed = resolvesQuery ? findAccessedRelations(statement) : List.of();
    String sql = statement.sql();
    for (QualifiedName name :
        Stream.concat(ddlTargets.stream(), accessed.stream())
            .filter(candidate -> candidate.schema() == null)
            .sorted(Comparator.comparingInt(QualifiedName::start).reversed())
            .toList()) {
      Table table = findTable(router, name);
      if (table == null && !(statement instanceof Statement.CreatePartitionedTable)) {
        continue;
      }
      String tableSchema = getSchema(table);
      if (SearchPath.parseSchemas(searchPath).indexOf(tableSchema) != 0) {
        String schema = Sql.quoteIdentifier(findSchema(name.name(), tableSchema));
        sql = name.replaceIn(sql, " " + schema + "." + sql.substring(name.start(), name.end()));
      }
    }
    if (statement instanceof Statement.Query query
        && !CatalogRewriter.findRelationConstants(query.tokens()).isEmpty()) {
      sql = qualifyConstants(TokenRange.tokenize(sql), router, searchPath);
    }
    return sql.equals(statement.sql()) ? analyzed : statements.analyzeStatement(sql);
  }

  /** Qualifies a constant such as {@code 'events'::regclass} if it denotes no sharded relation. */
  private String qualifyConstants(TokenRange tokens, Router router, String searchPath) {
    SqlEditor editor = new SqlEditor(tokens);
    for (Token constant : CatalogRewriter.findRelationConstants(tokens)) {
      qualifyValue(constant.value(), router, searchPath)
          .ifPresent(name -> editor.replaceToken(constant, " " + Sql.quoteLiteral(name)));
    }
    return editor.hasEdits() ? editor.renderText() : tokens.getSource();
  }

  /** Does for the parameters of a query what {@link #qualifyConstants} does for its text. */
  Execution qualifyParameters(Execution execution) {
    String searchPath = session.getSettings().get("search_path");
    if (searchPath == null
        || searchPath.equals(SessionSettings.DEFAULT_SEARCH_PATH)
        || !(execution.statement().getStatement() instanceof Statement.Query query)) {
      return execution;
    }
    List<Parameter> parameters = new ArrayList<>(execution.parameters());
    for (Token placeholder :
        CatalogRewriter.findRelationArguments(query.tokens(), Token.Kind.PARAMETER)) {
      int index = ParameterMapper.parseNumber(placeholder) - 1;
      byte[] value = index < 0 || index >= parameters.size() ? null : parameters.get(index).value();
      if (value != null) {
        int typeOid = parameters.get(index).typeOid();
        qualifyValue(
                new String(value, UTF_8),
                session.getServices().statements().getRouter(),
                searchPath)
            .ifPresent(
                name -> parameters.set(index, new Parameter(typeOid, false, name.getBytes(UTF_8))));
      }
    }
    return execution.withStatement(execution.statement(), parameters);
  }

  /** Returns empty unless {@code searchPath} hides the sharded relation that {@code text} names. */
  private Optional<String> qualifyValue(String text, Router router, String searchPath) {
    if (!text.matches("[\\p{L}_][\\p{L}\\w]*|\"[^\"]+\"")) {
      return Optional.empty();
    }
    QualifiedName name = new QualifiedName(null, TokenRange.tokenize(text).get(0).value(), 0, 0);
    Table table = findTable(router, name);
    if (table == null || SearchPath.parseSchemas(searchPath).indexOf(getSchema(table)) == 0) {
      return Optional.empty();
    }
    String schema = findSchema(name.name(), getSchema(table));
    return schema.equals(getSchema(table))
        ? Optional.empty()
        : Optional.of(Sql.qualifyName(schema, name.name()));
  }

  private static String getSchema(@Nullable Table table) {
    return table != null && table.isAdopted() ? table.getNamespace() : "public";
  }

  private static @Nullable Table findTable(Router router, QualifiedName name) {
    ManagedRelation relation = router.findRelation(name);
    return relation != null
        ? relation.table()
        : router.getCatalog().findTableByIndex(name.name()).orElse(null);
  }

  /** Returns whether an earlier schema of the search path than {@code schema} has {@code name}. */
  boolean isHiddenName(String schema, String name) {
    String searchPath = session.getSettings().get("search_path");
    return searchPath != null
        && !searchPath.equals(SessionSettings.DEFAULT_SEARCH_PATH)
        && SearchPath.parseSchemas(searchPath).indexOf(schema) != 0
        && !findSchema(name, schema).equals(schema);
  }

  private String findSchema(String relationName, String tableSchema) {
    List<Parameter> parameters =
        List.of(Parameter.ofText(relationName), Parameter.ofText(tableSchema));
    // Only the transaction's own session sees the tables that it has created or dropped.
    List<@Nullable String> values =
        session.getTransaction().getParticipants().hasWritten(Session.HOME_SHARD_ID)
            ? session.runWithRetry(_ -> session.evaluateVolatileQuery(FIND_SCHEMA, parameters))
            : session.evaluateQuery(FIND_SCHEMA, parameters, true);
    String schema = requireNonNull(values.getFirst());
    if (schema.equals("public") && !tableSchema.equals("public")) {
      throw SqlException.createUnsupported(
          "relation \"%s\" exists in both public and the adopted schema \"%s\""
              .formatted(relationName, tableSchema),
          "Qualify the adopted relation with its schema, or rename the one in public.");
    }
    return schema;
  }

  private static List<QualifiedName> findDdlTargets(Statement statement) {
    return switch (statement) {
      case Statement.CreatePartitionedTable create -> List.of(create.table());
      case Statement.TriggerDdl trigger -> List.of(trigger.table());
      case Statement.CreatePartition create -> List.of(create.parent());
      case Statement.AlterTable alter -> List.of(alter.table());
      case Statement.CreateIndex create -> List.of(create.table());
      case Statement.AlterIndex alter -> List.of(alter.index());
      case Statement.Comment comment -> List.of(comment.relation());
      case Statement.DropIndex drop -> drop.indexes();
      case Statement.DropTable drop -> drop.tables();
      case Statement.Truncate truncate -> truncate.tables();
      case Statement.Utility utility ->
          MaintenanceStatement.parseStatement(utility.tokens()).stream()
              .flatMap(maintenance -> maintenance.targets().stream())
              .map(MaintenanceStatement.Target::name)
              .toList();
      default -> List.of();
    };
  }

  private static List<QualifiedName> findAccessedRelations(Statement statement) {
    return switch (statement) {
      case Statement.Query query -> findQueryRelations(query.tokens());
      case Statement.CopyFrom copy -> List.of(copy.table());
      case Statement.CopyTo copy ->
          copy.table() != null
              ? List.of(copy.table())
              : findQueryRelations(findCopyQuery(TokenRange.tokenize(copy.sql())));
      default -> List.of();
    };
  }

  private static TokenRange findCopyQuery(TokenRange tokens) {
    return tokens.getGroupContent(tokens.findKeywords("copy") + 1);
  }

  private static List<QualifiedName> findQueryRelations(TokenRange tokens) {
    return ParsedQuery.parseQuery(tokens).relations().stream()
        .map(RelationReference::name)
        .toList();
  }
}
