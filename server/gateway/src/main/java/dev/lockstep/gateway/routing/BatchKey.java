package dev.lockstep.gateway.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.TransactionReads;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.RowHint;
import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the existing row of a write that can share a transaction with other clients' writes.
 * Only a write of bounded cost qualifies: an INSERT of a VALUES list, or an UPDATE, DELETE or
 * upsert of one row by a unique key. Two hashes for one row cost a lock wait. A point read can
 * share a transaction with other reads; its key has no operands.
 *
 * @param operands the constants and placeholders that give the key's values
 * @param keyIndex see {@link RowHint}
 * @param canonicalKey null if another write of the row can have another hash
 * @param kind applies unless a parameter is the timestamp input "now"
 * @param comparedParameters see {@link SharedTransactionValues#findComparedParameters}
 */
public record BatchKey(
    List<Token> operands,
    int keyIndex,
    @Nullable CanonicalKey canonicalKey,
    RowHint.Kind kind,
    List<Integer> comparedParameters) {
  private record UniqueKey(int keyIndex, List<String> columns, Map<String, Node> values) {
    static final UniqueKey UNKNOWN = new UniqueKey(RowHint.UNKNOWN_KEY_INDEX, List.of(), Map.of());
  }

  /** The OIDs of name, text, character and varchar, whose binary form is their text. */
  static final Set<Integer> TEXT_TYPE_OIDS = Set.of(19, 25, 1042, 1043);

  private static final Set<Token.Kind> OPERAND_KINDS =
      Set.of(Token.Kind.PARAMETER, Token.Kind.NUMBER, Token.Kind.STRING);
  private static final int HASH_MULTIPLIER = 0x9e3779b1;
  private static final int UUID_BYTES = 16;
  private static final BatchKey POINT_READ =
      new BatchKey(List.of(), 0, null, RowHint.Kind.RETURNS_NOTHING, List.of());

  /** A batch's generic plan locks all partitions of the shard; more cost as much as planning. */
  private static final int MAX_READ_PARTITIONS = 128;

  /** Returns null if the statement needs a transaction of its own. */
  static @Nullable BatchKey analyzeWrite(Node write, Access access, List<Table> tables) {
    if (tables.size() != 1
        || !write.hasChild(NodeKind.RELATION)
        || write.hasChild(NodeKind.WITH)
        || write.hasChild(NodeKind.FROM)
        || write.containsKind(NodeKind.SUBQUERY)) {
      return null;
    }
    Table table = tables.getFirst();
    SharedTransactionValues sharedValues = new SharedTransactionValues(write, table);
    UniqueKey key = UniqueKey.UNKNOWN;
    if (write.hasKind(NodeKind.INSERT)) {
      InsertStatement insert = InsertStatement.fromNode(write);
      if (insert.rows().isEmpty() || (access != Access.APPEND && insert.rows().size() > 1)) {
        return null;
      }
      Map<String, Node> values = readInsertedValues(insert, table);
      if (access == Access.APPEND) {
        sharedValues.addInsertedRow(values);
      } else {
        sharedValues.addUpsert(values);
        key = findUniqueKey(table, values, true).orElse(key);
      }
    } else {
      sharedValues.addModification(write);
      key = findUniqueKey(table, readEqualities(write), true).orElse(null);
    }
    List<Integer> comparedParameters = sharedValues.findComparedParameters();
    if (key == null || comparedParameters == null) {
      return null;
    }
    RowHint.Kind kind = RowHint.Kind.RETURNS_NOTHING;
    if (write.hasChild(NodeKind.OUTPUTS)) {
      boolean storesTime =
          access != Access.APPEND
              && (table.schema().hasTriggers() || sharedValues.readsStartTime());
      kind = storesTime ? RowHint.Kind.RETURNS_STORED_TIME : RowHint.Kind.RETURNS_ROWS;
    }
    boolean assignsKey =
        !Collections.disjoint(key.columns(), new QueryBlock(write).findAssignedValues().keySet());
    return new BatchKey(
        collectOperands(key),
        key.keyIndex(),
        assignsKey ? null : CanonicalKey.analyzeKey(key.columns(), key.values(), table.schema()),
        kind,
        comparedParameters);
  }

  /** Returns null unless {@code read} selects one row by a unique key, and names no function. */
  static @Nullable BatchKey analyzeRead(Node read, List<Table> tables) {
    List<Node> sources = read.getClauseItems(NodeKind.FROM);
    if (!read.hasKind(NodeKind.SELECT)
        || tables.size() != 1
        || sources.size() != 1
        || !sources.getFirst().hasKind(NodeKind.RELATION)
        || Stream.of(
                NodeKind.WITH, NodeKind.SUBQUERY, NodeKind.CALL, NodeKind.FIELD, NodeKind.SAMPLE)
            .anyMatch(read::containsKind)) {
      return null;
    }
    Table table = tables.getFirst();
    // A qualified name that is no column can be a call on the whole row.
    return !table.isAdopted()
            && findUniqueKey(table, readEqualities(read), false).isPresent()
            && !read.containsNode(
                node ->
                    node.hasKind(NodeKind.COLUMN)
                        && node.getNames().size() > 1
                        && table.schema().columns().stream()
                            .noneMatch(column -> column.name().equals(node.getName())))
            && hasFewPartitionsPerShard(table)
        ? POINT_READ
        : null;
  }

  private static boolean hasFewPartitionsPerShard(Table table) {
    Map<Integer, Integer> partitionCounts = new HashMap<>();
    return table.partitions().stream()
        .allMatch(
            partition ->
                partitionCounts.merge(partition.shardId(), 1, Integer::sum) <= MAX_READ_PARTITIONS);
  }

  /** Returns whether the execution with {@code parameters} can share a transaction. */
  public boolean acceptsParameters(List<Parameter> parameters) {
    for (int index : comparedParameters) {
      if (TransactionReads.mayReadClock(parameters.get(index))) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, Node> readInsertedValues(InsertStatement insert, Table table) {
    List<Node> row = insert.rows().getFirst();
    List<String> columns = insert.getColumnNames(table, row.size());
    Map<String, Node> values = new HashMap<>();
    for (int index = 0; index < Math.min(columns.size(), row.size()); index++) {
      values.put(columns.get(index), row.get(index));
    }
    return values;
  }

  /** Returns the conjuncts of the WHERE clause that have the form {@code column = value}. */
  private static Map<String, Node> readEqualities(Node statement) {
    Map<String, Node> values = new HashMap<>();
    for (Node condition : statement.getClauseItems(NodeKind.WHERE)) {
      for (Node conjunct : Expressions.splitConjuncts(condition)) {
        if (Expressions.getBinaryOperator(conjunct).equals("=")
            && conjunct.getChild(0).hasKind(NodeKind.COLUMN)
            && !conjunct.getChild(1).containsKind(NodeKind.COLUMN)) {
          values.put(conjunct.getChild(0).getName(), conjunct.getChild(1));
        }
      }
    }
    return values;
  }

  private static Optional<UniqueKey> findUniqueKey(
      Table table, Map<String, Node> values, boolean acceptsPartialIndex) {
    List<List<String>> keys =
        table.schema().indexes().stream()
            .filter(index -> index.definition().startsWith("CREATE UNIQUE"))
            .map(index -> TokenRange.tokenize(index.definition()))
            .filter(
                tokens ->
                    acceptsPartialIndex
                        || tokens.asList().stream().noneMatch(token -> token.isWord("where")))
            .map(
                tokens ->
                    tokens.getGroupContent(
                        tokens.findTopLevel(index -> tokens.get(index).isSymbol("("))))
            .map(BatchKey::readColumnNames)
            .toList();
    return keys.stream()
        .filter(values.keySet()::containsAll)
        .findFirst()
        .map(
            columns ->
                keys.indexOf(columns) < RowHint.UNKNOWN_KEY_INDEX
                    ? new UniqueKey(
                        keys.indexOf(columns),
                        selectHashedColumns(columns, table.keyColumn()),
                        values)
                    : UniqueKey.UNKNOWN);
  }

  /** Omits the partition key if it can, because a date has many representations. */
  private static List<String> selectHashedColumns(List<String> columns, String partitionKey) {
    return columns.stream()
        .filter(column -> columns.size() == 1 || !column.equals(partitionKey))
        .toList();
  }

  private static List<Token> collectOperands(UniqueKey key) {
    return key.columns().stream()
        .flatMap(column -> requireNonNull(key.values().get(column)).getTokens().asList().stream())
        .filter(token -> OPERAND_KINDS.contains(token.kind()))
        .toList();
  }

  private static List<String> readColumnNames(TokenRange list) {
    return list.splitAtCommas().stream().map(item -> item.get(0).value()).toList();
  }

  public RowHint describeRow(List<Parameter> parameters) {
    boolean bindsTime =
        kind == RowHint.Kind.RETURNS_ROWS
            && parameters.stream().anyMatch(TransactionReads::mayReadClock);
    if (!bindsTime && kind != RowHint.Kind.RETURNS_STORED_TIME) {
      return new RowHint(computeHash(parameters), keyIndex, kind);
    }
    // A write with an unknown key shares its batch with no other write that returns a stored time.
    return canonicalKey != null && canonicalKey.acceptsParameters(parameters)
        ? new RowHint(computeHash(parameters), keyIndex, RowHint.Kind.RETURNS_STORED_TIME)
        : new RowHint(0, RowHint.UNKNOWN_KEY_INDEX, RowHint.Kind.RETURNS_STORED_TIME);
  }

  /**
   * Returns a hash that is equal for a constant and for a text or binary parameter of its value.
   */
  public int computeHash(List<Parameter> parameters) {
    int hash = 0;
    for (Token operand : operands) {
      String text =
          operand.kind() == Token.Kind.PARAMETER
              ? formatParameter(parameters.get(ParameterMapper.parseNumber(operand) - 1))
              : operand.value();
      hash = (hash + hashSignificantCharacters(text)) * HASH_MULTIPLIER;
    }
    return hash >>> Byte.SIZE;
  }

  /** Ignores case, leading zeros, spaces and punctuation. The sign of a constant is no operand. */
  private static int hashSignificantCharacters(String text) {
    int hash = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isLetterOrDigit(character)) {
        hash = 31 * hash + Character.toLowerCase(character) - '0';
      }
    }
    return hash;
  }

  private static String formatParameter(Parameter parameter) {
    byte[] value = parameter.value();
    if (value == null || value.length == 0) {
      return "";
    } else if (TEXT_TYPE_OIDS.contains(parameter.typeOid())) {
      return new String(value, UTF_8);
    } else if (parameter.binary() && value.length <= Long.BYTES) {
      return Long.toString(new BigInteger(value).longValue());
    } else if (parameter.binary() && value.length == UUID_BYTES) {
      return HexFormat.of().formatHex(value);
    }
    return new String(value, UTF_8);
  }
}
