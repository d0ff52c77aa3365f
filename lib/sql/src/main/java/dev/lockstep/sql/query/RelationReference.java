package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One occurrence of a table or view in a query.
 *
 * @param tokens the name with its ONLY or {@code *} modifier, without the alias
 * @param columnsRenamed whether a column alias list or a join alias hides the relation's own names
 * @param nullable whether an outer join can replace the relation's row by NULLs
 * @param writeTarget whether the statement modifies or creates the relation
 * @param block the innermost query block that contains the reference
 */
public record RelationReference(
    QualifiedName name,
    TokenRange tokens,
    @Nullable String alias,
    boolean columnsRenamed,
    boolean nullable,
    boolean writeTarget,
    QueryBlock block) {
  /** Returns the name that qualifies this relation's columns. */
  public String getExposedName() {
    return alias == null ? name.name() : alias;
  }

  /** Returns the WHERE condition in which the relation's own column names are visible. */
  public TokenRange getFilter() {
    return columnsRenamed ? tokens.slice(0, 0) : block.getClause(NodeKind.WHERE);
  }

  /** Returns the conjuncts of {@link #getFilter}. */
  public List<Node> getConjuncts() {
    Node filter = columnsRenamed ? null : block.node().findChild(NodeKind.WHERE);
    return filter == null ? List.of() : Expressions.splitConjuncts(filter.getChild(0));
  }

  /** Replaces the relation by {@code source}, a table name or a parenthesized subquery. */
  public void replaceSource(SqlEditor editor, String source) {
    if (block.node().hasKind(NodeKind.TABLE)) {
      editor.replaceToken(block.tokens().sliceBefore(tokens).asList().getLast(), "SELECT * FROM");
    }
    String aliasClause = alias == null ? " AS " + Sql.quoteIdentifier(name.name()) : "";
    editor.replaceTokens(tokens, " " + source + aliasClause + " ");
  }
}
