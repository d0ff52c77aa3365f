package dev.lockstep.gateway.schema;

import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.IndexNames;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The effect of a transaction's queued DDL on the sequence {@code schema.name}. */
public record QueuedSequence(Session session, String schema, String name) {
  static final Set<String> SERIAL_TYPES =
      Words.parseSet("bigserial serial serial2 serial4 serial8 smallserial");
  private static final int MAX_NAME_LENGTH = 63;

  /** A column definition or action, in the statement at {@code queueIndex}. */
  private record Creation(int queueIndex, String tableName, String column, TokenRange tokens) {}

  /** Returns whether queued DDL may create the sequence, which no shard has yet. */
  public boolean mayBeCreated() {
    return !listCreations().isEmpty() && new QueuedNames(session).isUnusedName(name);
  }

  /**
   * Makes the queued statement that creates the sequence restart it at {@code value}, so that both
   * commit atomically. Returns false if the name still denotes the committed sequence.
   *
   * @throws SqlException 0A000 if other queued DDL may create, replace or drop the sequence
   */
  public boolean tryRestart(BigInteger value, boolean isCommitted) {
    List<Statement> queue = session.getTransaction().getSchemaStatements();
    List<Creation> creations = listCreations();
    if (isCommitted
        && queue.stream().noneMatch(this::dropsSequence)
        && creations.stream()
            .noneMatch(
                creation -> queue.stream().anyMatch(queued -> dropsOwner(queued, creation)))) {
      return false;
    }
    if (creations.size() != 1 || !canRestart(creations.getFirst(), isCommitted)) {
      throw SqlException.createUnsupported(
          "sequence \"%s\" cannot be set, because DDL that may create or drop it waits for COMMIT"
              .formatted(name),
          "Declare the column with GENERATED ... AS IDENTITY (START WITH n), or set the sequence in"
              + " a later transaction.");
    }
    Creation creation = creations.getFirst();
    SqlEditor editor = new SqlEditor(TokenRange.tokenize(creation.tokens().getSource()));
    editor.insertAfter(creation.tokens(), " (RESTART WITH " + value + ")");
    session
        .getTransaction()
        .replaceSchemaStatement(
            creation.queueIndex(), Analyzer.analyzeStatement(editor.renderText()));
    return true;
  }

  /** Requires ADD GENERATED without options, which generates no value and gets exactly the name. */
  private boolean canRestart(Creation creation, boolean isCommitted) {
    List<Statement> queue = session.getTransaction().getSchemaStatements();
    TokenRange action = creation.tokens();
    return queue.get(creation.queueIndex()) instanceof Statement.AlterTable
        && action.matchesWords(0, "alter")
        && action.get(action.size() - 1).isWord("identity")
        && name.endsWith("_seq")
        && (!isCommitted
            || queue.stream().limit(creation.queueIndex()).anyMatch(this::dropsSequence))
        && queue.stream()
            .skip(creation.queueIndex())
            .noneMatch(queued -> dropsSequence(queued) || dropsOwner(queued, creation));
  }

  private List<Creation> listCreations() {
    List<Statement> queue = session.getTransaction().getSchemaStatements();
    List<Creation> creations = new ArrayList<>();
    for (int index = 0; index < queue.size(); index++) {
      if (queue.get(index) instanceof Statement.CreatePartitionedTable create) {
        for (TokenRange element : IndexNames.listElements(create)) {
          addCreation(index, create.table(), element, element, creations);
        }
      } else if (queue.get(index) instanceof Statement.AlterTable alter) {
        for (TokenRange action : alter.actions()) {
          if (action.matchesWords(0, "add") || action.matchesWords(0, "alter")) {
            addCreation(index, alter.table(), action, sliceFromColumn(action), creations);
          }
        }
      }
    }
    return creations;
  }

  /** {@code column} is the part of {@code tokens} that starts with the column's name. */
  private void addCreation(
      int queueIndex,
      QualifiedName table,
      TokenRange tokens,
      TokenRange column,
      List<Creation> creations) {
    if ((column.get(1).isAnyWord(SERIAL_TYPES) || column.containsKeywords("as", "identity"))
        && (isGeneratedName(table.name(), column.get(0).value()) || isExplicitName(column))
        && isInSchemaOf(table)) {
      creations.add(new Creation(queueIndex, table.name(), column.get(0).value(), tokens));
    }
  }

  private boolean isInSchemaOf(QualifiedName tableName) {
    return schema.equals("public")
        || session
            .getServices()
            .statements()
            .getRouter()
            .getCatalog()
            .findTable(tableName.name())
            .filter(table -> table.getNamespace().equals(schema))
            .isPresent();
  }

  private boolean isExplicitName(TokenRange column) {
    return column.containsIndex(
        index ->
            column.matchesWords(index, "sequence", "name")
                && new TokenCursor(column.sliceFrom(index + 2)).readName().name().equals(name));
  }

  /** PostgreSQL truncates the longer part, and numbers the suffix if the name is in use. */
  private boolean isGeneratedName(String table, String column) {
    int suffixIndex = name.lastIndexOf("_seq");
    if (suffixIndex < 0 || !name.substring(suffixIndex).matches("_seq[0-9]*")) {
      return false;
    }
    int tableLength = table.length();
    int columnLength = column.length();
    while (tableLength + 1 + columnLength + name.length() - suffixIndex > MAX_NAME_LENGTH
        && tableLength > 0) {
      if (tableLength > columnLength) {
        tableLength--;
      } else {
        columnLength--;
      }
    }
    return name.substring(0, suffixIndex)
        .equals(table.substring(0, tableLength) + "_" + column.substring(0, columnLength));
  }

  private boolean dropsSequence(Statement statement) {
    return statement instanceof Statement.Utility utility
        && SequenceDdl.parseStatement(utility.tokens()).filter(SequenceDdl::drops).stream()
            .flatMap(drop -> drop.sequences().stream())
            .anyMatch(sequence -> sequence.name().equals(name));
  }

  /** Returns whether {@code statement} drops the table, column or identity of {@code creation}. */
  private static boolean dropsOwner(Statement statement, Creation creation) {
    return switch (statement) {
      case Statement.DropTable drop ->
          drop.tables().stream().anyMatch(table -> table.name().equals(creation.tableName()));
      case Statement.AlterTable alter when alter.table().name().equals(creation.tableName()) ->
          alter.actions().stream()
              .anyMatch(
                  action ->
                      (action.matchesWords(0, "drop")
                              || action.containsKeywords("drop", "identity"))
                          && sliceFromColumn(action).get(0).value().equals(creation.column()));
      default -> false;
    };
  }

  private static TokenRange sliceFromColumn(TokenRange action) {
    TokenCursor cursor = new TokenCursor(action.sliceFrom(1));
    cursor.acceptWords("column");
    cursor.acceptWords("if", "exists");
    cursor.acceptWords("if", "not", "exists");
    return cursor.getRemainder();
  }
}
