package dev.lockstep.sql.mask;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.mask.BlockScope.Item;
import dev.lockstep.sql.mask.BlockScope.Role;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites the parts of a query that depend on a table's column list. Wildcards and whole-row
 * values are expanded. Where that would require the columns of other relations, a subquery replaces
 * the table, and PostgreSQL resolves the names. Single-use.
 */
final class QueryMasker {
  private static final Set<String> SYSTEM_COLUMNS =
      Words.parseSet("tableoid ctid xmin xmax cmin cmax");

  private final TableMask mask;
  private final Node tree;
  private final SqlEditor editor;
  private final Map<Integer, RelationReference> referencesByOffset = new HashMap<>();
  private final Set<Node> replacedRelations = new HashSet<>();

  QueryMasker(TableMask mask, ParsedQuery query, SqlEditor editor) {
    this.mask = mask;
    this.tree = query.tree();
    this.editor = editor;
    query.relations().stream()
        .filter(reference -> mask.matchesName(reference.name().schema(), reference.name().name()))
        .forEach(
            reference -> referencesByOffset.put(reference.tokens().getStartOffset(), reference));
  }

  void maskQuery() {
    visitNode(tree, tree, new BlockScope(null));
  }

  private Optional<RelationReference> findReference(Node relation) {
    return Optional.ofNullable(referencesByOffset.get(relation.getTokens().getStartOffset()));
  }

  private void visitNode(Node node, Node parent, BlockScope scope) {
    if (QueryBlock.isStatement(node)) {
      visitStatement(node, scope);
      return;
    }
    switch (node.getKind()) {
      case WILDCARD -> maskWildcard(node, parent, scope);
      case COLUMN -> maskColumn(node, parent, scope);
      case TYPE -> maskType(node.getNames(), node.getTokens());
      case ALIAS -> maskColumnDefinitions(node.getTokens());
      default -> {}
    }
    node.getChildren().forEach(child -> visitNode(child, node, scope));
  }

  private void visitStatement(Node statement, BlockScope outer) {
    BlockScope scope = new BlockScope(outer);
    Node target = statement.findChild(NodeKind.RELATION);
    Node maskedTarget = target != null && findReference(target).isPresent() ? target : null;
    // RETURNING * lists the target of a MERGE last, and any other target first.
    if (target != null && !statement.hasKind(NodeKind.MERGE)) {
      scope.addItem(new Item(getItemName(target), Role.TARGET, maskedTarget));
    }
    statement
        .getClauseItems(NodeKind.FROM)
        .forEach(item -> addSource(item, scope, outer, statement.hasKind(NodeKind.TABLE)));
    if (target != null && statement.hasKind(NodeKind.MERGE)) {
      scope.addItem(new Item(getItemName(target), Role.TARGET, maskedTarget));
    }
    if (maskedTarget != null) {
      new WriteMasker(mask, editor).maskWrite(statement);
    }
    for (Node clause : statement.getChildren()) {
      if (clause.hasKind(NodeKind.ON_CONFLICT)) {
        scope.addItem(new Item("excluded", Role.TARGET_VERSION, maskedTarget));
      } else if (clause.hasKind(NodeKind.OUTPUTS) && maskedTarget != null) {
        scope.addItem(new Item("old", Role.TARGET_VERSION, maskedTarget));
        scope.addItem(new Item("new", Role.TARGET_VERSION, maskedTarget));
      }
      if (!clause.hasKind(NodeKind.FROM)) {
        visitNode(
            clause,
            statement,
            clause.hasKind(NodeKind.WITH) || QueryBlock.isStatement(clause) ? outer : scope);
      }
    }
  }

  /** {@code exposesAllColumns} means that the context uses the column list of each relation. */
  private void addSource(
      Node source, BlockScope scope, BlockScope outer, boolean exposesAllColumns) {
    Node alias = source.findChild(NodeKind.ALIAS);
    Node first = source.getChild(0);
    if (source.hasKind(NodeKind.JOIN)) {
      Node joinColumns = source.findChild(NodeKind.JOIN_COLUMNS);
      boolean isNatural = joinColumns != null && joinColumns.getNames().isEmpty();
      addSource(first, scope, outer, exposesAllColumns || isNatural);
      addSource(source.getChild(1), scope, outer, exposesAllColumns || isNatural);
      source.getChildren().stream()
          .skip(2)
          .forEach(condition -> visitNode(condition, source, scope));
      if (joinColumns != null) {
        scope.markMergedColumns();
      }
    } else if (source.hasKind(NodeKind.RELATION)) {
      boolean isReplaced = exposesAllColumns || (alias != null && alias.getNames().size() > 1);
      if (isReplaced) {
        replaceBySubquery(source);
      }
      visitNode(source, source, scope);
      scope.addItem(
          new Item(
              getItemName(source),
              Role.SOURCE,
              !isReplaced && findReference(source).isPresent() ? source : null));
    } else if (!Set.of(NodeKind.JOIN, NodeKind.FROM_ITEM).contains(first.getKind())) {
      boolean isLateral =
          !first.hasKind(NodeKind.SUBQUERY) || source.getTokens().get(0).isWord("lateral");
      visitNode(source, source, isLateral ? scope : outer);
      scope.addItem(new Item(getItemName(source), Role.SOURCE, null));
    } else if (alias == null) {
      addSource(first, scope, outer, exposesAllColumns);
    } else {
      addSource(first, new BlockScope(scope), outer, true);
      scope.addItem(new Item(getItemName(source), Role.SOURCE, null));
    }
  }

  private static String getItemName(Node item) {
    Node alias = item.findChild(NodeKind.ALIAS);
    if (alias != null) {
      return alias.getNames().getFirst();
    }
    return item.hasKind(NodeKind.RELATION) ? item.getChild(0).getName() : "";
  }

  private void maskWildcard(Node wildcard, Node parent, BlockScope scope) {
    if (wildcard.getNames().isEmpty() && wildcard.getChildren().isEmpty()) {
      maskUnqualifiedWildcard(wildcard, scope);
      return;
    }
    Item item = scope.findMaskedItem(wildcard.getName()).orElse(null);
    if (item == null) {
      return;
    }
    switch (parent.getKind()) {
      case OUTPUT -> editor.replaceTokens(parent.getTokens(), renderColumns(item));
      case ROW -> editor.replaceTokens(findField(parent, wildcard), renderColumns(item));
      default -> replaceWholeRow(wildcard, parent, item);
    }
  }

  /**
   * Returns the tokens of {@code field} with its parentheses, which do not prevent an expansion.
   */
  private static TokenRange findField(Node row, Node field) {
    TokenRange tokens = row.getTokens();
    return tokens.getGroupContent(tokens.get(0).isSymbol("(") ? 0 : 1).splitAtCommas().stream()
        .filter(range -> range.containsToken(field.getTokens().get(0)))
        .findFirst()
        .orElseThrow();
  }

  private void maskUnqualifiedWildcard(Node wildcard, BlockScope scope) {
    List<Item> items =
        scope.getItems().stream().filter(item -> item.role() != Role.TARGET_VERSION).toList();
    if (!scope.canExpandWildcard()) {
      items.stream().filter(Item::isMasked).forEach(this::replaceItem);
    } else if (items.stream().anyMatch(Item::isMasked)) {
      editor.replaceTokens(
          wildcard.getTokens(), items.stream().map(this::renderColumns).collect(joining(",")));
    }
  }

  private void maskColumn(Node column, Node parent, BlockScope scope) {
    List<String> names = column.getNames();
    Item item = scope.findMaskedItem(names.get(Math.max(0, names.size() - 2))).orElse(null);
    if (item == null
        || mask.columns().contains(column.getName())
        || SYSTEM_COLUMNS.contains(column.getName())) {
      return;
    }
    if (names.size() > 1) {
      // Unless it is undefined, the name denotes a function of the whole row.
      editor.replaceTokens(
          column.getTokens(), renderRow(item) + "." + Sql.quoteIdentifier(column.getName()));
    } else if (scope.hasOtherRelations() || mayNameOutput(column, parent)) {
      replaceItem(item);
    } else {
      replaceWholeRow(column, parent, item);
    }
  }

  private boolean mayNameOutput(Node column, Node parent) {
    return Set.of(NodeKind.SORT_ITEM, NodeKind.GROUP_BY, NodeKind.GROUPING_SET, NodeKind.DISTINCT)
            .contains(parent.getKind())
        && tree.findNodes(NodeKind.OUTPUT, NodeKind.CALL).stream()
            .anyMatch(output -> output.getName().equals(column.getName()));
  }

  /**
   * Keeps the label that an output column or an XML element would derive from the relation's name.
   */
  private void replaceWholeRow(Node row, Node parent, Item item) {
    List<Token> siblings = parent.getTokens().asList();
    int nextIndex = siblings.indexOf(row.getTokens().asList().getLast()) + 1;
    boolean namesElement =
        parent.hasKind(NodeKind.KEYWORD_CALL)
            && siblings.getFirst().isAnyWord(Set.of("xmlforest", "xmlattributes"))
            && !parent.getTokens().get(nextIndex).isWord("as");
    editor.replaceTokens(
        row.getTokens(),
        renderRow(item) + (namesElement ? " AS " + Sql.quoteIdentifier(item.name()) : ""));
    tree.findPathFrom(row).stream()
        .skip(1)
        .dropWhile(node -> node.hasKind(NodeKind.CAST) || node.hasKind(NodeKind.COLLATE))
        .findFirst()
        .filter(node -> node.hasKind(NodeKind.OUTPUT) && node.getNames().isEmpty())
        .ifPresent(
            output ->
                editor.insertAfter(output.getTokens(), " AS " + Sql.quoteIdentifier(item.name())));
  }

  private void maskColumnDefinitions(TokenRange alias) {
    int groupIndex = alias.findTopLevel(index -> alias.get(index).isSymbol("("));
    if (!alias.get(groupIndex).isSymbol("(")) {
      return;
    }
    for (TokenRange definition : alias.getGroupContent(groupIndex).splitAtCommas()) {
      TokenRange type = definition.sliceFrom(1);
      if (type.get(0).isIdentifier()) {
        maskType(
            type.get(1).isSymbol(".")
                ? List.of(type.get(0).value(), type.get(2).value())
                : List.of(type.get(0).value()),
            type);
      }
    }
  }

  private void maskType(List<String> names, TokenRange type) {
    String schema = names.size() > 1 ? names.get(names.size() - 2) : null;
    String name = mask.getElementName(names.getLast());
    if (mask.matchesTypeName(schema, name)
        && (schema != null || !mask.builtInTypeNames().contains(name))) {
      editor.replaceTokens(
          type.slice(0, 2 * names.size() - 1),
          " " + mask.rowType() + (name.equals(names.getLast()) ? "" : "[]"));
    }
  }

  private String renderColumns(Item item) {
    String qualifier = " " + Sql.quoteIdentifier(item.name()) + ".";
    return item.isMasked()
        ? mask.columns().stream()
            .map(column -> qualifier + Sql.quoteIdentifier(column))
            .collect(joining(","))
        : qualifier + "* ";
  }

  /** The row that an outer join supplies has no key, and is NULL rather than a row of NULLs. */
  private String renderRow(Item item) {
    return "(CASE WHEN %s.%s IS NOT NULL THEN ROW(%s)::%s END)"
        .formatted(
            Sql.quoteIdentifier(item.name()),
            Sql.quoteIdentifier(mask.primaryKey().getFirst()),
            renderColumns(item),
            mask.rowType());
  }

  private void replaceItem(Item item) {
    if (item.role() != Role.SOURCE) {
      throw TableMask.createRefusal(
          "this use of all columns of \"" + item.name() + "\" together with another relation");
    }
    replaceBySubquery(requireNonNull(item.maskedRelation()));
  }

  private void replaceBySubquery(Node relation) {
    RelationReference reference = findReference(relation).orElse(null);
    if (reference == null || !replacedRelations.add(relation)) {
      return;
    }
    for (Node column : reference.block().node().findNodes(NodeKind.COLUMN)) {
      if (SYSTEM_COLUMNS.contains(column.getName())
          && (column.getNames().size() == 1
              || column.getNames().contains(reference.getExposedName()))) {
        throw TableMask.createRefusal(
            "system column " + column + " together with this use of all columns");
      }
    }
    Node sample = relation.findChild(NodeKind.SAMPLE);
    reference.replaceSource(
        editor,
        "(SELECT %s FROM %s %s)"
            .formatted(
                Sql.joinIdentifiers(mask.columns()),
                reference.tokens(),
                Objects.toString(sample, "")));
    if (sample != null) {
      editor.replaceTokens(sample.getTokens(), " ");
    }
  }
}
