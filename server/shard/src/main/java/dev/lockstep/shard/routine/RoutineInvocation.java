package dev.lockstep.shard.routine;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.table.RoutineRole;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ParserMemory;
import dev.lockstep.sql.DoBlocks;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;

/**
 * A DO or CALL statement on a server of Lockstep's own. Immutable.
 *
 * @param tokens the tokens from DO or CALL, without semicolons
 */
public record RoutineInvocation(StatementTemplate template, TokenRange tokens) {

  private static final String QUERY_INVOKER_PROCEDURES =
      "SELECT oid FROM pg_catalog.pg_proc WHERE prokind = 'p' AND NOT prosecdef AND proname = ";

  public static RoutineInvocation parseTemplate(StatementTemplate template) {
    TokenRange tokens =
        ParserMemory.parseStatement(template.sql(), IndirectAccessGuard::tokenizeStatement);
    return new RoutineInvocation(
        template, tokens.slice(0, tokens.findTopLevel(index -> tokens.get(index).isSymbol(";"))));
  }

  /** Returns false only if the code runs as SECURITY DEFINER with {@link #restrictTemplate}. */
  public boolean mayCommit(BackendConnection connection) throws IOException {
    return isBlock()
        ? !connection.isInTransaction() && DoBlocks.mayCommit(template.sql())
        : !connection
            .queryValues(QUERY_INVOKER_PROCEDURES + Sql.quoteLiteral(getProcedureName()))
            .isEmpty();
  }

  public boolean isBlock() {
    return tokens.get(0).isWord("do");
  }

  public String getProcedureName() {
    return tokens.get(tokens.findTopLevel(index -> tokens.get(index).isSymbol("(")) - 1).value();
  }

  /**
   * Moves a PL/pgSQL block to {@link RoutineRole#BLOCK_LANGUAGE}. The inline handler of any other
   * language is an extension's function, and so already SECURITY DEFINER.
   */
  public StatementTemplate restrictTemplate() {
    if (!isBlock()) {
      return template;
    }
    StringBuilder sql = new StringBuilder(template.sql());
    Token language = tokens.get(tokens.findKeywords("language") + 1);
    if (!tokens.containsKeywords("language")) {
      sql.insert(tokens.getEndOffset(), " LANGUAGE " + RoutineRole.BLOCK_LANGUAGE);
    } else if (language.value().equals("plpgsql")) {
      sql.replace(language.start(), language.end(), " " + RoutineRole.BLOCK_LANGUAGE + " ");
    }
    return new StatementTemplate(
        sql.toString(), template.parameterTypes(), template.versions(), template.access(), false);
  }
}
