package dev.lockstep.sql.tree;

/**
 * The kinds of {@link Node}, with the meaning of their names and children where it has one. A node
 * stores a set of kinds in a long, so there can be at most 64.
 */
public enum NodeKind {
  /** Child: the statement. */
  EXPLAIN,
  /** Children: the clauses. The same holds for the next five kinds. */
  SELECT,
  /** {@code TABLE name}, which has a {@link #FROM} clause. */
  TABLE,
  INSERT,
  UPDATE,
  DELETE,
  MERGE,
  /** Children: each {@link #ROW} and the clauses. {@code DEFAULT VALUES} has one empty row. */
  VALUES,
  /** A chain of UNION, INTERSECT and EXCEPT. Children: the operands and the clauses. */
  SET_OPERATION,
  /** A query in parentheses, and the clauses outside them, which PostgreSQL merges into it. */
  NESTED_QUERY,

  /** Name: {@code recursive} or none. */
  WITH,
  /** Name: that of the query. First child: the statement. */
  WITH_QUERY,
  /** Children: the keys of DISTINCT ON. */
  DISTINCT,
  /** A select list or a RETURNING list. */
  OUTPUTS,
  /** Name: the label or none. */
  OUTPUT,
  /** FROM, or the USING clause of DELETE and MERGE. */
  FROM,
  /** A WHERE condition, or the whole FILTER clause of a call. */
  WHERE,
  /** Name: {@code distinct} or none. */
  GROUP_BY,
  /** ROLLUP, CUBE, GROUPING SETS or {@code ()}. */
  GROUPING_SET,
  HAVING,
  /** A WINDOW clause, or the OVER clause of a call. */
  WINDOW,
  ORDER_BY,
  /**
   * Names: any of {@code desc}, {@code using}, {@code first} and {@code last}. Children: the key
   * and its options.
   */
  SORT_ITEM,
  /** LIMIT or FETCH. Name: {@code all}, {@code ties} or none. Without a child the count is 1. */
  LIMIT,
  OFFSET,
  LOCKING,
  /** The column list of an INSERT, without its parentheses. */
  TARGET_COLUMNS,
  /** A column that is assigned to. Children: its subscripts. */
  TARGET_COLUMN,
  /** Name: {@code system} or {@code user}. */
  OVERRIDING,
  /** Children: one or more {@link #TARGET_COLUMN}, then the value. Name: {@code row} or none. */
  ASSIGNMENT,
  /** Name: {@code nothing} or {@code update}. */
  ON_CONFLICT,

  /** Children: {@link #RELATION_NAME}, then optionally {@link #ALIAS} and {@link #SAMPLE}. */
  RELATION,
  /** Names: the parts of the name. The tokens include ONLY or {@code *}. */
  RELATION_NAME,
  /** Names: the alias, which can be empty, and the column aliases. */
  ALIAS,
  SAMPLE,
  /** A function, a subquery or a parenthesized join, and optionally its {@link #ALIAS}. */
  FROM_ITEM,
  /** Name: inner, left, right or full. Children: both operands, then the condition. */
  JOIN,
  /** Names: the columns of USING; none for NATURAL. */
  JOIN_COLUMNS,

  /** Names: the qualifiers and the column. It can also denote a whole row or a call on one. */
  COLUMN,
  /** {@code *}. Names: the qualifiers. Child: the expression of {@code (expression).*}. */
  WILDCARD,
  /** {@code (expression).name}, which is a field or a call. */
  FIELD,
  STRING,
  NUMBER,
  NULL,
  PARAMETER,
  DEFAULT,
  AND,
  OR,
  /** Left-associative operators of one precedence. Names: one operator fewer than children. */
  INFIX,
  /** Names: the operators, outermost first. */
  PREFIX,
  /** Only the form without NOT and SYMMETRIC. Children: the operand and both bounds. */
  BETWEEN,
  /** Only the form without NOT. Children: the operand and the items. */
  IN_LIST,
  /** {@code operand operator ANY (array or subquery)}. Name: the operator. */
  ANY,
  /** Children: the operand and the {@link #TYPE}, also for {@code type 'text'}. */
  CAST,
  /**
   * Names: the parts of the name. An SQL keyword is replaced by its qualified pg_type name. It has
   * a child if it has modifiers, interval fields or array bounds.
   */
  TYPE,
  COLLATE,
  /** Name: {@code else} if the last child is that branch. */
  CASE,
  ROW,
  ARRAY,
  /** Children: the operand and the subscripts. */
  SUBSCRIPT,
  /** Name: {@code exists}, {@code array} or none. Child: the query. */
  SUBQUERY,
  /** Names: the parts of the function's name. Children: the arguments, then the clauses. */
  CALL,
  /** Like {@link #CALL} for a function of the grammar, such as COALESCE or CURRENT_DATE. */
  KEYWORD_CALL,
  /** Other syntax, such as IS NULL or TRUE, whose value depends only on its children. */
  OTHER
}
