package dev.lockstep.shard.backend;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.mask.TableMask;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies the {@link TableMasks} of a primary to statements and their errors. Thread-safe. */
public final class StatementMasker {
  private static final long MAX_CACHED_CHARACTERS = 512 << 10;

  /**
   * A refusal is an invalid constant with this form, so that PostgreSQL fails the statement at its
   * position in a pipeline, and its transaction with it.
   */
  private static final Pattern REFUSAL =
      Pattern.compile("\"lockstep_refusal (0A000|42\\w{3}|5400[01]) (.*)\"$", Pattern.DOTALL);

  private static final char TABLE_FIELD = 't';

  private record CacheKey(long maskRevision, boolean usesOtherSchema, String sql) {}

  private final TableMasks masks;
  private final Cache<CacheKey, String> statements =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<CacheKey, String>weigher((key, masked) -> key.sql().length() + masked.length())
          .build();

  StatementMasker(TableMasks masks) {
    this.masks = masks;
  }

  /** Returns the statement to send to PostgreSQL for {@code template}. */
  public StatementTemplate maskTemplate(StatementTemplate template) {
    if (masks.getEntries().isEmpty()) {
      return template;
    }
    String sql = template.sql();
    for (TableMasks.Entry entry : masks.getEntries()) {
      if (template.versions().tables().stream()
          .noneMatch(
              table ->
                  table.tableId() == entry.tableId()
                      && table.schemaVersion() != entry.schemaVersion())) {
        // The gateway declares an adopted table if the client's search path leads to it.
        boolean usesOtherSchema =
            entry.isAdopted()
                && template.versions().tables().stream()
                    .noneMatch(table -> table.tableId() == entry.tableId());
        sql =
            statements.get(
                new CacheKey(entry.revision(), usesOtherSchema, sql),
                key ->
                    applyMask(
                        usesOtherSchema ? entry.mask().withoutUnqualifiedNames() : entry.mask(),
                        key.sql()));
      }
    }
    return new StatementTemplate(
        sql,
        template.parameterTypes(),
        template.versions(),
        template.access(),
        template.reusable());
  }

  private static String applyMask(TableMask mask, String sql) {
    try {
      return mask.isNamedIn(sql) ? ParserMemory.parseStatement(sql, mask::maskStatement) : sql;
    } catch (SqlException refusal) {
      return "SELECT "
          + Sql.quoteLiteral(
              "lockstep_refusal " + refusal.getSqlState() + " " + refusal.getMessage())
          + "::pg_catalog.int4";
    }
  }

  /** Returns the ErrorResponse to pass on for {@code response}. */
  Message maskError(Message response) {
    PostgresException error = PostgresException.decode(response);
    Matcher refusal = REFUSAL.matcher(String.valueOf(error.getMessage()));
    String detail = error.getField(PostgresException.DETAIL_FIELD);
    String table = error.getField(TABLE_FIELD);
    for (TableMasks.Entry entry : masks.getEntries()) {
      if (refusal.find()) {
        return new PostgresException(refusal.group(1), refusal.group(2)).toMessage(response.type());
      } else if (detail != null
          && table != null
          && entry.mask().matchesName(error.getField(PostgresException.SCHEMA_FIELD), table)) {
        return error
            .withField(PostgresException.DETAIL_FIELD, entry.mask().maskErrorDetail(detail))
            .toMessage(response.type());
      }
    }
    return response;
  }
}
