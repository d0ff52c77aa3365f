package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Resolves the values that denote a relation, such as {@code 'public.events'::regclass} or a
 * virtual OID, and collects the shards of the partitions among them. Single-use.
 */
final class RelationArguments {
  private static final Pattern RELATION_FUNCTION =
      Pattern.compile("to_regclass|pg_get_serial_sequence|pg_\\w+_size|has_\\w+_privilege");

  private final Catalog catalog;
  private final NameResolver names;
  private final NavigableSet<Integer> shardIds = new TreeSet<>();

  RelationArguments(Catalog catalog, NameResolver names) {
    this.catalog = catalog;
    this.names = names;
  }

  static boolean isRelationArgument(TokenRange tokens, int index) {
    Token.Kind kind = tokens.get(index).kind();
    return (kind == Token.Kind.STRING || kind == Token.Kind.PARAMETER)
        && (CatalogFunctions.skipRegclassCast(tokens, index + 1) > 0
            || tokens.matchesWords(index + 1, "as", "regclass")
            || (Expressions.isCall(tokens, index - 2)
                && !tokens.get(index + 1).isSymbol("||")
                && RELATION_FUNCTION.matcher(tokens.get(index - 2).value()).matches()));
  }

  /** Returns the rewritten statement, and replaces elements of {@code parameters}. */
  TokenRange rewriteArguments(TokenRange tokens, List<Parameter> parameters) {
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      String text = NameCondition.readText(token, parameters);
      if (text == null) {
        continue;
      }
      Optional<RemoteRelations.Location> location =
          new RemoteRelations(catalog).findByVirtualOid(text);
      if (location.isPresent()) {
        shardIds.add(location.get().shardId());
        // The original stays in the text, where a parameter needs it to have a type.
        String original = tokens.slice(index, index + 1) + "::oid";
        editor.replaceToken(
            token, "COALESCE(" + location.get().expression() + ", " + original + ")");
      } else if (isRelationArgument(tokens, index)) {
        qualifyName(text).ifPresent(name -> replaceValue(token, name, editor, parameters));
      }
    }
    return editor.renderTokens();
  }

  private static void replaceValue(
      Token token, String text, SqlEditor editor, List<Parameter> parameters) {
    if (token.kind() == Token.Kind.PARAMETER) {
      int index = ParameterMapper.parseNumber(token) - 1;
      parameters.set(
          index,
          new Parameter(
              parameters.get(index).typeOid(), false, text.getBytes(StandardCharsets.UTF_8)));
    } else {
      editor.replaceToken(token, Sql.quoteLiteral(text));
    }
  }

  private Optional<String> qualifyName(String text) {
    QualifiedName name;
    try {
      TokenCursor cursor = new TokenCursor(TokenRange.tokenize(text));
      name = cursor.readName();
      cursor.expectEnd();
    } catch (SqlException notAName) {
      return Optional.empty();
    }
    if (!name.isInPublicSchema()) {
      if (!CatalogTables.isInPgCatalog(name)) {
        shardIds.add(0);
      }
      return Optional.empty();
    }
    Partition partition = names.findOwningPartition(name.name());
    if (partition != null) {
      shardIds.add(partition.shardId());
    }
    ManagedRelation relation =
        names.findRelation(partition == null ? name.name() : partition.name());
    Optional<Table> table =
        relation == null ? catalog.findTableByIndex(name.name()) : Optional.of(relation.table());
    if (table.isEmpty() && !CatalogTables.isInPgCatalog(name)) {
      shardIds.add(0);
    }
    return table.map(owner -> Sql.qualifyName(owner.getNamespace(), name.name()));
  }

  NavigableSet<Integer> getShardIds() {
    return shardIds;
  }
}
