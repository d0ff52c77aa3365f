package dev.lockstep.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Rewrites a query on PostgreSQL's catalog so that one shard answers it for the whole cluster: the
 * committed schema appears in {@code public}, with the partitions of all shards, and shadow,
 * retired and state objects do not appear. Immutable.
 */
public record CatalogRewriter(Catalog catalog, NameResolver names) {
  private static final int JSON_OID = 114;
  private static final int TEXT_ARRAY_OID = 1009;
  private static final int JSONB_OID = 3802;

  /** The query to run on {@code shardId}. */
  public record Result(int shardId, String sql, List<Parameter> parameters) {}

  public static boolean isCatalogQuery(ResolvedQuery query, Catalog catalog) {
    TokenRange tokens = query.syntax().tokens();
    return (query.hasUnmanagedRelations()
            && query.syntax().relations().stream().anyMatch(CatalogRewriter::isCatalogRelation))
        || LastValues.isRequired(query.syntax(), catalog)
        || (query.sources().isEmpty()
            && (!RelationLookups.findLookups(tokens).isEmpty()
                || tokens.containsIndex(
                    index ->
                        RelationArguments.isRelationArgument(tokens, index)
                            || DatabaseSize.isCall(tokens, index)
                            || tokens.get(index).isWord("pg_partition_tree"))));
  }

  private static boolean isCatalogRelation(RelationReference reference) {
    return !reference.writeTarget()
        && (CatalogView.isCatalogView(reference.name())
            || CatalogTables.isCatalogTable(reference.name()));
  }

  /** Returns the text whose result columns have the types that an execution returns. */
  public static String renderForDescribe(TokenRange tokens) {
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      // Parsing resolves a regclass constant, and the relation can be on another shard.
      if (tokens.get(index).kind() == Token.Kind.STRING
          && RelationArguments.isRelationArgument(tokens, index)) {
        editor.replaceToken(tokens.get(index), " NULL");
      }
    }
    return CatalogFunctions.LOCAL.rewriteCalls(editor.renderTokens()).getSource();
  }

  /** Returns the string constants of a query that denote relations. */
  public static List<Token> findRelationConstants(TokenRange tokens) {
    return findRelationArguments(tokens, Token.Kind.STRING);
  }

  /** Returns the string constants or the placeholders of a query that denote relations. */
  public static List<Token> findRelationArguments(TokenRange tokens, Token.Kind kind) {
    return IntStream.range(0, tokens.size())
        .filter(index -> RelationArguments.isRelationArgument(tokens, index))
        .mapToObj(tokens::get)
        .filter(token -> token.kind() == kind)
        .toList();
  }

  public Result rewriteQuery(
      ParsedQuery clientQuery, List<Parameter> boundParameters, CatalogContext context) {
    List<Parameter> clientParameters = new ArrayList<>(boundParameters);
    TokenRange clientTokens =
        RelationLookups.evaluateNames(
            LastValues.isRequired(clientQuery, catalog)
                ? LastValues.readValues(catalog, context)
                    .rewriteQuery(clientQuery, catalog, context)
                : clientQuery.tokens(),
            clientParameters,
            context);
    List<String> texts =
        clientTokens.asList().stream()
            .map(token -> NameCondition.readText(token, clientParameters))
            .filter(Objects::nonNull)
            .map(NameCondition::readRelationName)
            .toList();
    return new CatalogRewriter(
            catalog,
            names.excludeUnshardedNames(
                texts, (query, values) -> context.evaluateQuery(query, values, true)))
        .rewriteTokens(clientTokens, clientParameters, context);
  }

  private Result rewriteTokens(
      TokenRange clientTokens, List<Parameter> clientParameters, CatalogContext context) {
    TokenRange tokens = removeColumnSchemas(clientTokens);
    if (tokens.containsIndex(index -> tokens.get(index).isWord("pg_partition_tree"))) {
      throw SqlException.createUnsupported(
          "pg_partition_tree does not see the partitions of other shards", "Query pg_inherits.");
    }
    List<Parameter> parameters = new ArrayList<>(clientParameters);
    RelationArguments arguments = new RelationArguments(catalog, names);
    TokenRange resolved = arguments.rewriteArguments(tokens, parameters);
    CatalogScope scope =
        new CatalogScope(ParsedQuery.parseQuery(tokens), clientParameters, names, List.of());
    int shardId = selectShard(arguments.getShardIds(), scope);
    if (scope.query().relations().stream()
        .map(RelationReference::name)
        .anyMatch(
            name ->
                CatalogTables.EXTENDED_TABLES.contains(name.name())
                    || CatalogView.listsPartitions(name))) {
      context.confirmCatalog();
    }
    List<String> remoteIndexNames =
        new RemoteRelations(catalog)
            .findIndexNames(scope.findUnknownNames(catalog), shardId, context);
    scope = new CatalogScope(scope.query(), clientParameters, names, remoteIndexNames);
    resolved =
        ComputedNames.rewritePrintedNames(
            resolved, catalog, shardId, array -> addParameter(parameters, TEXT_ARRAY_OID, array));
    boolean computesNames = ComputedNames.hasNames(resolved);
    if (computesNames) {
      resolved =
          ComputedNames.rewriteNames(
              resolved,
              addParameter(
                  parameters, TEXT_ARRAY_OID, ComputedNames.formatNameArray(catalog, shardId)));
    }
    String remoteRelations =
        computesNames
                || scope.needsRemotePartitions(shardId)
                || scope.resolvesStatisticsOids(shardId)
            ? addParameter(parameters, JSONB_OID, readRemoteRelations(shardId, scope, context))
            : null;
    boolean hasTextBounds = remoteRelations != null && !scope.containsIdentifier("relpartbound");
    boolean joinsRowTypes = remoteRelations != null && new ObjectReferences(scope).joinsRowTypes();
    SequenceOptions sequences = new SequenceOptions(shardId, context.getSequenceStride());
    CatalogFunctions functions =
        remoteRelations == null ? CatalogFunctions.LOCAL : new CatalogFunctions(remoteRelations);
    String rowEstimate = RowEstimates.renderColumn(scope.findEstimatedTables(catalog), context);
    ParsedQuery query = ParsedQuery.parseQuery(functions.rewriteCalls(resolved));
    SqlEditor editor = new SqlEditor(query.tokens());
    for (RelationReference reference : query.relations()) {
      if (isCatalogRelation(reference) && CatalogView.isCatalogView(reference.name())) {
        StatisticsColumns statistics =
            StatisticsColumns.isStatisticsView(reference.name())
                ? StatisticsColumns.readColumns(findStoredColumns(scope), context)
                : null;
        CatalogView view = new CatalogView(reference, parameters, sequences, statistics);
        String remoteRows = view.readRemoteRows(catalog, shardId, context);
        reference.replaceSource(
            editor, view.renderSource(addParameter(parameters, JSON_OID, remoteRows)));
      } else if (isCatalogRelation(reference)
          || (joinsRowTypes
              && CatalogTables.isInPgCatalog(reference.name())
              && reference.name().name().equals("pg_type"))) {
        reference.replaceSource(
            editor,
            CatalogTables.renderSource(
                reference.name().name(), remoteRelations, sequences, hasTextBounds, rowEstimate));
      }
    }
    return new Result(
        shardId,
        DatabaseSize.rewriteCalls(editor.renderTokens(), shardId, context).getSource(),
        parameters);
  }

  /**
   * A subquery replaces each system relation, and {@code pg_catalog.pg_class.relname} cannot refer
   * to it.
   */
  private static TokenRange removeColumnSchemas(TokenRange tokens) {
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      Token schema = tokens.get(index);
      if (schema.isIdentifier()
          && (schema.value().equals("pg_catalog") || schema.value().equals("information_schema"))
          && !tokens.get(index - 1).isSymbol(".")
          && tokens.get(index + 1).isSymbol(".")
          && tokens.get(index + 3).isSymbol(".")) {
        editor.replaceTokens(tokens.slice(index, index + 2), " ");
      }
    }
    return editor.renderTokens();
  }

  private String readRemoteRelations(int shardId, CatalogScope scope, CatalogContext context) {
    if (catalog.tables().stream()
        .allMatch(
            table -> table.getPartitionsOnShard(shardId).size() == table.partitions().size())) {
      return "{}";
    }
    FunctionAllowlist.checkCalls(scope.query().tree());
    new ObjectReferences(scope).checkReferences();
    TokenRange tokens = scope.query().tokens();
    StoredColumns columns = findStoredColumns(scope);
    if ((columns.readsWholeRow("pg_class") && scope.containsIdentifier("relpartbound"))
        || tokens.containsIndex(
            index ->
                tokens.get(index).isWord("relpartbound")
                    && !tokens.get(index - 1).isWord("as")
                    && !tokens
                        .get(index - (tokens.get(index - 1).isSymbol(".") ? 4 : 2))
                        .isWord("pg_get_expr"))) {
      throw SqlException.createUnsupported(
          "the relpartbound of another shard's partition is available only as text",
          "List the columns, with pg_get_expr(relpartbound, oid) or relispartition.");
    }
    RemoteRelations relations = new RemoteRelations(catalog);
    return RemoteCall.findExpressions(columns).isEmpty()
            && columns.isEmpty()
            && !scope.containsIdentifier("col_description")
            && !scope.resolvesStatisticsOids(shardId)
            && !scope.needsRemoteIndexes(shardId, catalog, context)
        ? relations.readNamesAndBounds(shardId, scope, context)
        : relations.readDetails(shardId, scope, columns, context);
  }

  private StoredColumns findStoredColumns(CatalogScope scope) {
    return new StoredColumns(scope.query(), catalog.tables().stream().anyMatch(Table::isAdopted));
  }

  /** A query about one partition runs on its shard, which has all of its catalog rows. */
  private static int selectShard(NavigableSet<Integer> argumentShardIds, CatalogScope scope) {
    if (scope.query().relations().stream()
        .anyMatch(
            reference ->
                !isCatalogRelation(reference) && !CatalogTables.isInPgCatalog(reference.name()))) {
      argumentShardIds.add(0);
    }
    if (argumentShardIds.size() > 1) {
      throw SqlException.createUnsupported(
          "a catalog query cannot identify relations of shards "
              + argumentShardIds
              + " by regclass",
          "Use one query per partition, or filter by pg_class.relname.");
    } else if (argumentShardIds.size() == 1) {
      return argumentShardIds.first();
    }
    Partition partition = scope.findNamedPartition();
    return partition == null ? 0 : partition.shardId();
  }

  private static String addParameter(List<Parameter> parameters, int typeOid, String text) {
    parameters.add(new Parameter(typeOid, false, text.getBytes(UTF_8)));
    return "$" + parameters.size();
  }
}
