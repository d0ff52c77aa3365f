package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyCodec;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE as two statements: a query that selects and locks its rows, and a write of
 * given row versions. Unlike a write, a query takes its snapshot at Bind.
 */
public record FilteredWrite(ResolvedQuery query, List<Parameter> parameters) {
  public ManagedRelation getTarget() {
    return query.sources().getFirst().relation();
  }

  /** Returns a query for the partition OID, the partition name and the ctid of each row. */
  public ShardStatement buildLockingQuery(int shardId) {
    Node write = query.syntax().tree();
    Node filter = write.findChild(NodeKind.WHERE);
    if (filter != null && write.hasChild(NodeKind.FROM) && Calls.containsVolatileCall(filter)) {
      throw SqlException.createUnsupported(
          "in READ COMMITTED, a write on several shards with FROM or USING cannot call a volatile"
              + " or user-defined function in WHERE",
          "Use REPEATABLE READ, or restrict the write to one partition key value.");
    }
    ParameterMapper mapper = new ParameterMapper(parameters);
    List<Node> sources = new ArrayList<>(write.getChildren(NodeKind.RELATION));
    sources.addAll(write.getClauseItems(NodeKind.FROM));
    String sql =
        "SELECT %1$s.tableoid, %1$s.tableoid::pg_catalog.regclass, %1$s.ctid FROM %2$s WHERE %3$s FOR %4$s OF %1$s"
            .formatted(
                getTargetAlias(),
                String.join(
                    ", ", sources.stream().map(Node::getTokens).map(mapper::renderText).toList()),
                filter == null ? "true" : mapper.renderText(filter.getChild(0).getTokens()),
                write.hasKind(NodeKind.DELETE) ? "UPDATE" : "NO KEY UPDATE");
    return new ShardStatement(shardId, sql, mapper.getParameters());
  }

  /**
   * Returns the write of locked rows of one partition.
   *
   * @param tupleIds their ctids, as an array constant
   */
  public ShardStatement buildWrite(
      int shardId, long partitionOid, @Nullable Partition partition, String tupleIds) {
    String condition =
        "%1$s.tableoid = '%2$s' AND %1$s.ctid = ANY ($%3$s::pg_catalog.tid[])%4$s"
            .formatted(
                getTargetAlias(),
                partitionOid,
                parameters.size() + 1,
                partition == null ? "" : formatBounds(partition));
    Node write = query.syntax().tree();
    Node filter = write.findChild(NodeKind.WHERE);
    TokenRange tokens = write.getTokens();
    SqlEditor editor = new SqlEditor(tokens);
    if (filter == null) {
      editor.insertAfter(
          tokens.slice(0, tokens.findKeywords("returning")), " WHERE " + condition + " ");
    } else {
      // Only a join evaluates the filter again. Otherwise it just determines parameter types.
      editor.replaceTokens(
          filter.getChild(0).getTokens(),
          " (%s(%s)) AND %s "
              .formatted(
                  write.hasChild(NodeKind.FROM) ? "" : "true OR ", filter.getChild(0), condition));
    }
    List<Parameter> values = new ArrayList<>(parameters);
    values.add(Parameter.ofText(tupleIds));
    return new ShardStatement(shardId, editor.renderText(), values);
  }

  /** PostgreSQL prunes partitions by their key, not by tableoid. */
  private String formatBounds(Partition partition) {
    return formatBound(">=", partition.lowerBound()) + formatBound("<", partition.upperBound());
  }

  private String formatBound(String operator, long bound) {
    Table table = getTarget().table();
    return bound == Long.MIN_VALUE || bound == Long.MAX_VALUE
        ? ""
        : " AND %s.%s %s %s"
            .formatted(
                getTargetAlias(),
                Sql.quoteIdentifier(table.keyColumn()),
                operator,
                KeyCodec.formatConstant(table.keyType(), bound));
  }

  private String getTargetAlias() {
    return Sql.quoteIdentifier(query.sources().getFirst().reference().getExposedName());
  }
}
