package dev.lockstep.shard.session;

import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.routine.UserCode;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.Words;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what the statements on one connection can have done besides reading and writing the rows
 * that they name. If they have run only built-in code without side effects, their transaction needs
 * no write probe, no separate deferred checks and no reset. See journal/plain-transactions.md. Not
 * thread-safe.
 */
final class SessionEffects {
  /** Each level includes the earlier ones. */
  enum Level {
    NONE,
    /** The values of currval and lastval, which a column default sets. */
    SEQUENCES,
    ANY
  }

  /** Tokenizing a longer statement costs about as much as it can save. */
  private static final int MAX_SQL_LENGTH = 8192;

  private static final Set<String> CONTROL_COMMANDS =
      Words.parseSet("begin savepoint release rollback");
  private static final Set<String> QUERY_COMMANDS = Words.parseSet("select insert update delete");

  /**
   * The built-in objects that change settings, advisory locks, sequences or large objects, or that
   * run a query given as text.
   */
  private static final Pattern STATEFUL_NAME =
      Pattern.compile(
          "set_config|pg_settings|pg_(try_)?advisory_.*|nextval|setval|lo_.*|lowrite|ts_stat|ts_rewrite"
              + "|(query|table|cursor|schema|database)_to_xml.*");

  private final ShardResources resources;
  private final Set<Long> writtenTableIds = new HashSet<>();
  private Level level = Level.NONE;

  /** The oldest reading of the catalog on which {@link #level} depends. */
  private @Nullable UserCode assumedCode;

  SessionEffects(ShardResources resources) {
    this.resources = resources;
  }

  /** Must precede each statement, while that holds its tables in the gate. */
  void addStatement(StatementTemplate template) {
    if (level != Level.ANY) {
      Level statementLevel = classifyStatement(template);
      level = statementLevel.compareTo(level) > 0 ? statementLevel : level;
    }
  }

  private Level classifyStatement(StatementTemplate template) {
    String sql = template.sql();
    if (resources.getAccessGuard() != null || sql.length() > MAX_SQL_LENGTH) {
      return Level.ANY;
    }
    Token command = Lexer.readFirstToken(sql);
    boolean isRead = template.access() == Access.READ;
    if (!template.versions().dependsOnCatalog()
        && (command.isAnyWord(CONTROL_COMMANDS) || sql.startsWith("SET TRANSACTION "))) {
      return Level.NONE;
    } else if (!command.isAnyWord(QUERY_COMMANDS)
        || (isRead ? !command.isWord("select") : template.versions().tables().isEmpty())) {
      return Level.ANY;
    } else if (isRead && !resources.hostsUserObjects()) {
      return hasStatefulName(sql, command, null) ? Level.ANY : Level.NONE;
    }
    UserCode code = resources.getUserCode().findCode(template.versions());
    if (code == null || code.mayRunUnnamedCode(template) || hasStatefulName(sql, command, code)) {
      return Level.ANY;
    } else if (resources.getShardId() == 0
        && resources.getUserCode().mayReferenceNewRelation(sql)) {
      // Gateways send the references to unpartitioned relations only to this shard.
      return Level.ANY;
    }
    assumedCode = assumedCode == null ? code : assumedCode;
    if (isRead) {
      return Level.NONE;
    }
    for (Versions.TableVersion table : template.versions().tables()) {
      writtenTableIds.add(table.tableId());
    }
    return Level.SEQUENCES;
  }

  private static boolean hasStatefulName(String sql, Token command, @Nullable UserCode code) {
    return !Lexer.findIdentifiers(
            sql,
            name ->
                (name.equals("into") && !command.isWord("insert"))
                    || (code != null && code.isDefinedName(name))
                    || ((name.contains("_") || name.endsWith("val") || name.startsWith("lo"))
                        && STATEFUL_NAME.matcher(name).matches()))
        .isEmpty();
  }

  /**
   * Returns the level of the statements so far. DDL, or the mirror of a change, may have added code
   * between the classification of a statement and its execution.
   */
  Level confirmLevel() {
    if (assumedCode != null && !resources.getUserCode().isCurrent(assumedCode)) {
      level = Level.ANY;
    }
    for (long tableId : writtenTableIds) {
      if (resources.getAdmission().mayMirrorWrites(tableId)) {
        level = Level.ANY;
      }
    }
    return level;
  }

  /** Records that the connection has no session state. */
  void clear() {
    level = Level.NONE;
    assumedCode = null;
    writtenTableIds.clear();
  }
}
