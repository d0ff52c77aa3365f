package dev.lockstep.sql.mask;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.ParsedQuery;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The committed shape of a table on a shard where an in-place change has already added columns or
 * unique indexes. A masked statement has the same result whether or not those objects exist.
 *
 * @param hiddenNamePrefix starts the name of every uncommitted object
 * @param matchesUnqualifiedNames whether a relation name without a schema denotes this table
 * @param relationNames the table and its local partitions
 * @param builtInTypeNames those relation names that, as a type, denote one of pg_catalog
 * @param columns the visible columns
 * @param copiedColumns those of them that are not generated
 * @param hiddenSeparatorCount the sum of {@link #countSeparators} over the hidden values
 * @param rowType the quoted, qualified name of a composite type with {@code columns}
 * @param isKeyOnlyArbiter whether the primary key is the only committed unique index
 * @param hasRetainedColumns whether the hidden columns are dropped ones, which have any position
 *     and value. Otherwise they are last, and have their defaults.
 */
public record TableMask(
    String namespace,
    String hiddenNamePrefix,
    boolean matchesUnqualifiedNames,
    Set<String> relationNames,
    Set<String> builtInTypeNames,
    List<String> columns,
    List<String> copiedColumns,
    int hiddenSeparatorCount,
    String rowType,
    List<String> primaryKey,
    boolean isKeyOnlyArbiter,
    boolean hasRetainedColumns) {
  /** Separates the values of a row in the detail of an error. */
  private static final String VALUE_SEPARATOR = ", ";

  /** PostgreSQL truncates each value in the detail of an error to this length. */
  private static final int MAX_DETAIL_VALUE_BYTES = 64;

  private static final String ROW_DETAIL_PREFIX = "Failing row contains (";

  private static final Set<String> QUERY_STARTS = Words.parseSet("select with values table");

  /** Returns whether {@code sql} requires {@link #maskStatement}. It retains no tokens. */
  public boolean isNamedIn(String sql) {
    return !Lexer.findIdentifiers(sql, name -> relationNames.contains(getElementName(name)))
        .isEmpty();
  }

  /**
   * Returns {@code sql} in a form that cannot observe the uncommitted objects.
   *
   * @throws SqlException 0A000 if there is no such form, or the error that the committed table
   *     gives
   */
  public String maskStatement(String sql) {
    TokenRange tokens = TokenRange.tokenize(sql);
    // PostgreSQL executes nothing of a gateway's syntax probe, which is "SELECT;" and a script.
    if (tokens.get(0).isWord("select") && tokens.get(1).isSymbol(";")) {
      return sql;
    }
    for (Token token : tokens.asList()) {
      if (token.isIdentifier() && token.value().startsWith(hiddenNamePrefix)) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN, "column \"" + token.value() + "\" does not exist", null);
      }
    }
    SqlEditor editor = new SqlEditor(tokens);
    TokenRange statement =
        tokens.sliceFrom(tokens.findTopLevel(index -> !tokens.get(index).isSymbol(";")));
    if (statement.get(0).isWord("copy") && !statement.get(1).isSymbol("(")) {
      maskCopy(statement, editor);
    } else {
      TokenRange query = findQuery(statement);
      if (!query.isEmpty()) {
        new QueryMasker(this, ParsedQuery.parseQuery(query), editor).maskQuery();
      }
    }
    return editor.hasEdits() ? editor.renderText() : sql;
  }

  /** Returns the number of separators that {@code value} adds to the detail of an error. */
  public static int countSeparators(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    return new String(bytes, 0, Math.min(bytes.length, MAX_DETAIL_VALUE_BYTES), UTF_8)
        .split(VALUE_SEPARATOR, -1)
        .length;
  }

  /** Removes the hidden values from the detail of a constraint violation, or returns null. */
  public @Nullable String maskErrorDetail(String detail) {
    if (hasRetainedColumns && detail.startsWith(ROW_DETAIL_PREFIX)) {
      return null;
    }
    int end = detail.length();
    for (int count = 0; count < hiddenSeparatorCount && end > 0; count++) {
      end = detail.lastIndexOf(VALUE_SEPARATOR, end - 1);
    }
    return detail.startsWith(ROW_DETAIL_PREFIX) && end > 0 && end < detail.length()
        ? detail.substring(0, end) + ")."
        : detail;
  }

  public TableMask withRelationNames(Set<String> names) {
    return withNames(names, matchesUnqualifiedNames);
  }

  /** Returns the mask for a statement whose search path leads to another schema. */
  public TableMask withoutUnqualifiedNames() {
    return withNames(relationNames, false);
  }

  private TableMask withNames(Set<String> names, boolean matchesUnqualified) {
    return new TableMask(
        namespace,
        hiddenNamePrefix,
        matchesUnqualified,
        Set.copyOf(names),
        builtInTypeNames,
        columns,
        copiedColumns,
        hiddenSeparatorCount,
        rowType,
        primaryKey,
        isKeyOnlyArbiter,
        hasRetainedColumns);
  }

  static SqlException createRefusal(String construct) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct
            + " is not supported while an in-place change hides a column or a unique index of the"
            + " table; list the columns by name",
        null);
  }

  public boolean matchesName(@Nullable String schema, String name) {
    return (schema != null || matchesUnqualifiedNames) && matchesTypeName(schema, name);
  }

  /** Returns the relation's name if {@code typeName} is that of its array type, else itself. */
  String getElementName(String typeName) {
    return typeName.startsWith("_") && !relationNames.contains(typeName)
        ? typeName.substring(1)
        : typeName;
  }

  boolean matchesTypeName(@Nullable String schema, String name) {
    return relationNames.contains(name) && (schema == null || schema.equals(namespace));
  }

  private void maskCopy(TokenRange statement, SqlEditor editor) {
    TokenCursor cursor = new TokenCursor(statement.sliceFrom(1));
    QualifiedName table = cursor.readName();
    if (matchesName(table.schema(), table.name()) && !cursor.peekToken().isSymbol("(")) {
      editor.replaceText(
          table.end(), table.end(), " (" + Sql.joinIdentifiers(copiedColumns) + ") ");
    }
  }

  /** Returns the statement, or the query of a COPY, CREATE TABLE AS or DECLARE; else no tokens. */
  private static TokenRange findQuery(TokenRange statement) {
    if (ParsedQuery.startsQuery(statement.get(0))) {
      return statement;
    } else if (statement.get(0).isWord("copy")) {
      return statement.getGroupContent(1);
    }
    int keywordIndex =
        statement.findTopLevel(
            index ->
                (statement.isKeyword(index, "as") || statement.isKeyword(index, "for"))
                    && statement.get(index + 1).isAnyWord(QUERY_STARTS));
    int end =
        statement.size()
            - (statement.matchesWords(statement.size() - 3, "with", "no", "data") ? 3 : 0);
    return statement.slice(keywordIndex + 1, end);
  }
}
