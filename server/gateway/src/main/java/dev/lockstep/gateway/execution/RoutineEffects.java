package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The routines of one shard that can change their session's state, by their source text or through
 * other routines, and the tables whose triggers run them.
 */
record RoutineEffects(List<Entry> entries) {
  enum Effect {
    SETTING,
    /** The name of the setting is no constant. */
    COMPUTED_SETTING,
    LOCK,
    SESSION_LOCK,
    UNLOCK
  }

  /** The empty {@code name} denotes the code of a DO statement. */
  record Entry(String name, boolean isTable, Effect effect) {}

  /**
   * $1 is the code of a DO statement, or empty. Deparsing a SQL-standard body locks its tables, so
   * only those that call set_config are deparsed.
   */
  private static final String QUERY_ENTRIES =
      """
      WITH RECURSIVE routine AS NOT MATERIALIZED (
        SELECT oid, proname::text, prosrc, prosqlbody FROM pg_catalog.pg_proc
        WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^lockstep(_|$)'
      ), code(oid, name, text) AS MATERIALIZED (
        SELECT 0::oid, '' COLLATE "C", $1::text
        UNION ALL
        SELECT oid, proname, prosrc FROM routine WHERE prosrc ~* 'set_config|set\\s+local|advisory_'
        UNION ALL
        SELECT r.oid, r.proname, CASE f.proname WHEN 'set_config' THEN pg_get_function_sqlbody(r.oid)
          ELSE f.proname || '(' END
        FROM routine r, regexp_matches(r.prosqlbody::text, ':funcid (\\d+) ', 'g') captures, pg_catalog.pg_proc f
        WHERE f.oid = captures[1]::oid AND f.proname ~ '^(set_config$|pg_(try_)?advisory_)'
      ), entry(oid, name, is_table, effect) AS (
        SELECT oid, name, false, effect
        FROM code, regexp_replace(text, $$('[^']*')|--[^\\n\\r]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/$$, '\\1 ', 'g') source,
          (VALUES ('SETTING', '\\mset_config"?\\s*\\(|\\mset\\s+local\\s+[^\\s=]'),
            ('COMPUTED_SETTING',
              $$\\mset_config"?\\s*\\((?!\\s*'['\\s]*[\\w.]+'['\\s]*(::\\w+)?,)|\\mset\\s+local\\s+(?![\\w."]*[\\s=])$$),
            ('LOCK', '\\mpg_(try_)?advisory_(xact_)?lock(_shared)?"?\\s*\\('),
            ('SESSION_LOCK', '\\mpg_(try_)?advisory_lock(_shared)?"?\\s*\\('),
            ('UNLOCK', '\\mpg_advisory_unlock')) kind(effect, pattern)
        WHERE source ~* pattern
        UNION
        SELECT caller.*, effect FROM entry e, LATERAL (
          SELECT oid, proname, false FROM routine
          WHERE strpos(lower(prosrc), lower(e.name)) > 0 AND prosrc ~* format(CASE WHEN e.is_table
              THEN '\\m(into|update|delete\\s+from|truncate|table)\\s+(only\\s+)?(\\S+\\.)?"?%s\\M'
              ELSE '\\m%s"?\\s*\\(' END, regexp_replace(e.name, '\\W', '.', 'g'))
            OR strpos(prosqlbody::text, ':funcid ' || e.oid || ' ') > 0
          UNION ALL
          SELECT c.oid, relname::text, true FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_class c ON c.oid = tgrelid
          WHERE tgfoid = e.oid AND tgenabled <> 'D') caller
        WHERE e.oid <> 0
      )
      SELECT DISTINCT name, is_table, effect FROM entry
      """;

  static RoutineEffects readEffects(ShardSession shard, String blockCode) {
    List<Parameter> parameters = List.of(Parameter.ofText(blockCode));
    StatementTemplate template =
        new StatementTemplate(
            QUERY_ENTRIES, BoundStatement.getTypes(parameters), Versions.NONE, Access.READ, true);
    Response response =
        shard.executeStatement(
            new BoundStatement(template, BoundStatement.encodeBindings(parameters, Formats.TEXT)));
    List<Entry> entries = new ArrayList<>();
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      entries.add(
          new Entry(
              requireNonNull(DataRows.decodeText(row, 0)),
              "t".equals(DataRows.decodeText(row, 1)),
              Effect.valueOf(requireNonNull(DataRows.decodeText(row, 2)))));
    }
    response.awaitCompletion();
    return new RoutineEffects(entries);
  }

  /** Returns the effects of the calls in {@code code}, and of writes to {@code tableNames}. */
  Set<Effect> findEffects(List<TokenRange> code, Collection<String> tableNames) {
    Set<Effect> effects = EnumSet.noneOf(Effect.class);
    for (Entry entry : entries) {
      if (entry.isTable()
          ? tableNames.contains(entry.name())
          : entry.name().isEmpty()
              || code.stream().anyMatch(tokens -> containsCall(tokens, entry.name()))) {
        effects.add(entry.effect());
      }
    }
    return effects;
  }

  private static boolean containsCall(TokenRange tokens, String name) {
    return tokens.containsIndex(
        index -> {
          Token token = tokens.get(index);
          return token.isIdentifier()
              && token.value().equals(name)
              && tokens.get(index + 1).isSymbol("(")
              && !tokens.get(index - 1).isWord("into");
        });
  }
}
