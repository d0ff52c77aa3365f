package dev.lockstep.wire.link;

import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Combines executions of one {@code INSERT ... VALUES} statement into a multi-row INSERT, so that
 * PostgreSQL starts its executor and opens the partition and its indexes once. Thread-safe.
 */
public final class InsertMerger {
  private static final int MAX_MERGED_ROWS = 64;
  private static final int MAX_MERGED_VALUES_LENGTH = 8 << 10;

  private final StatementTemplate template;
  private final InsertStatement insert;
  private final int maxWriteCount;
  private final List<Message> singleResult;
  private final Map<Integer, StatementTemplate> mergedTemplates = new ConcurrentHashMap<>();

  private InsertMerger(StatementTemplate template, InsertStatement insert) {
    this.template = template;
    this.insert = insert;
    maxWriteCount =
        Math.min(
            MAX_MERGED_ROWS / insert.rows().size(),
            MAX_MERGED_VALUES_LENGTH / insert.query().getTokens().getText().length());
    String commandTag = formatCommandTag(insert.rows().size());
    singleResult =
        List.of(Message.encode(BackendType.COMMAND_COMPLETE, body -> body.writeString(commandTag)));
  }

  /** Returns null unless the result of each execution is known from the merged row count. */
  static @Nullable InsertMerger analyzeTemplate(StatementTemplate template) {
    try {
      InsertStatement insert = InsertStatement.parseInsert(TokenRange.tokenize(template.sql()));
      return insert.getSuffix().isEmpty()
              && !insert.rows().isEmpty()
              && !insert.rows().getFirst().isEmpty()
              && ParameterMapper.countParameters(insert.getColumnList()) == 0
          ? new InsertMerger(template, insert)
          : null;
    } catch (SqlException notAnInsert) {
      return null;
    }
  }

  /** Returns how many writes to merge: a power of two, so that few statements are prepared. */
  public int selectWriteCount(int availableCount) {
    return Integer.highestOneBit(Math.clamp(maxWriteCount, 1, availableCount));
  }

  public BoundStatement mergeWrites(List<BoundStatement> writes) {
    return new BoundStatement(
        mergedTemplates.computeIfAbsent(writes.size(), this::buildTemplate),
        BoundStatement.concatenateBindings(writes));
  }

  /** Returns each write's result, or null if a trigger skipped a row or raised a notice. */
  public @Nullable List<List<Message>> splitResult(List<Message> result, int writeCount) {
    String expectedTag = formatCommandTag(writeCount * insert.rows().size());
    return result.size() == 1 && result.getFirst().openPayload().readString().equals(expectedTag)
        ? Collections.nCopies(writeCount, singleResult)
        : null;
  }

  private static String formatCommandTag(int rowCount) {
    return "INSERT 0 " + rowCount;
  }

  private StatementTemplate buildTemplate(int writeCount) {
    StringBuilder sql = new StringBuilder(insert.node().toString());
    List<Integer> types = new ArrayList<>(template.parameterTypes());
    TokenRange rows = insert.query().getTokens().sliceFrom(1);
    for (int index = 1; index < writeCount; index++) {
      SqlEditor editor = new SqlEditor(rows);
      for (Token token : rows.asList()) {
        if (token.kind() == Token.Kind.PARAMETER) {
          editor.replaceToken(token, "$" + (types.size() + ParameterMapper.parseNumber(token)));
        }
      }
      sql.append(',').append(editor.renderText());
      types.addAll(template.parameterTypes());
    }
    return new StatementTemplate(
        sql.toString(), List.copyOf(types), template.versions(), template.access(), true);
  }
}
