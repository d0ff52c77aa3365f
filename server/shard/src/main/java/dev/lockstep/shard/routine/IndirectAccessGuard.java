package dev.lockstep.shard.routine;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.routine.DependencyQuery.Dependency;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.ReferencedNames;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;

/**
 * Refuses a statement on an external server unless the catalog shows that it accesses sharded
 * tables only through its own references, which the gateway has routed. Lockstep can create no role
 * there, so PostgreSQL's privileges cannot enforce that. Thread-safe.
 */
public final class IndirectAccessGuard {
  private static final Set<String> DEFINITION_COMMANDS =
      Words.parseSet("drop comment grant revoke lock");
  private static final Set<String> ROUTINE_KINDS = Words.parseSet("function procedure routine");
  private static final Duration CACHE_EXPIRY = Duration.ofSeconds(1);
  private static final int MAX_CACHED_NAME_COUNT = 50_000;
  private static final int MAX_CACHED_SQL_LENGTH = 128 << 10;

  private record Analysis(boolean selfContained, boolean containsDdl) {}

  private final ConnectionPool pool;
  private final ServingAuthority authority;

  /**
   * Whether names are accepted and denote only sharded relations and built-in code. Direct clients
   * run DDL unseen, so every other statement is checked against the current catalog.
   */
  private final LoadingCache<ReferencedNames, Boolean> selfContainedNames;

  private final LoadingCache<String, ReferencedNames> namesBySql =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_SQL_LENGTH)
          .<String, ReferencedNames>weigher((sql, _) -> sql.length())
          .executor(Runnable::run)
          .build(IndirectAccessGuard::scanStatement);

  public IndirectAccessGuard(ConnectionPool pool, ServingAuthority authority) {
    this.pool = pool;
    this.authority = authority;
    this.selfContainedNames =
        Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_NAME_COUNT)
            .<ReferencedNames, Boolean>weigher((names, _) -> names.names().size())
            .refreshAfterWrite(CACHE_EXPIRY.dividedBy(2))
            .expireAfterWrite(CACHE_EXPIRY)
            .executor(Thread::startVirtualThread)
            .build(this::readSelfContained);
  }

  /** Returns whether {@code template} is accepted without {@link #checkStatement}. */
  public boolean isSelfContained(StatementTemplate template) throws IOException {
    return isSelfContained(getNames(template));
  }

  private boolean isSelfContained(ReferencedNames names) throws IOException {
    try {
      return selfContainedNames.get(names);
    } catch (CompletionException failure) {
      throw new IOException("the catalog cannot be read: " + failure.getMessage(), failure);
    }
  }

  /**
   * Throws 0A000 if {@code template} can access a sharded table indirectly. Returns whether code
   * that it runs can alter, replace or drop an object.
   *
   * @param ddlExecuted whether {@code connection} has uncommitted DDL, so that the check must use
   *     it
   */
  public boolean checkStatement(
      StatementTemplate template, BackendConnection connection, boolean ddlExecuted)
      throws IOException, InterruptedException {
    ReferencedNames names = getNames(template);
    if (names.names().isEmpty()) {
      return false;
    } else if (ddlExecuted) {
      return checkNames(names, connection).containsDdl();
    }
    return isSelfContained(names)
        ? Lexer.readFirstToken(template.sql()).isWord("do") && containsDdl(names)
        : checkCommittedCatalog(names).containsDdl();
  }

  /**
   * Throws 0A000 if a trigger that {@code writes} may have fired can access a sharded table. Call
   * it between their execution and the commit: their locks then block all DDL on such a trigger, so
   * the check also sees one that was created after {@link #checkStatement}.
   */
  public void checkFiredTriggers(List<StatementTemplate> writes)
      throws IOException, InterruptedException {
    if (pool.callWithConnection(
        connection -> DependencyQuery.hasUserTriggers(connection, authority.getTableNames()))) {
      for (ReferencedNames names : writes.stream().map(this::getNames).distinct().toList()) {
        checkCommittedCatalog(names);
      }
    }
  }

  public void invalidateCache() {
    selfContainedNames.invalidateAll();
  }

  static TokenRange tokenizeStatement(String sql) {
    TokenRange tokens = TokenRange.tokenize(sql);
    return tokens.sliceFrom(tokens.findTopLevel(index -> !tokens.get(index).isSymbol(";")));
  }

  private static boolean executesNoRoutine(TokenRange tokens) {
    return tokens.get(0).isAnyWord(DEFINITION_COMMANDS)
        || ((tokens.get(0).isWord("create") || tokens.get(0).isWord("alter"))
            && tokens.get(tokens.get(1).isWord("or") ? 3 : 1).isAnyWord(ROUTINE_KINDS));
  }

  private ReferencedNames getNames(StatementTemplate template) {
    return template.reusable() ? namesBySql.get(template.sql()) : scanStatement(template.sql());
  }

  private static ReferencedNames scanStatement(String sql) {
    TokenRange tokens = tokenizeStatement(sql);
    if (executesNoRoutine(tokens)) {
      return new ReferencedNames(Set.of(), false);
    } else if (ParsedQuery.startsQuery(tokens.get(0))) {
      return ReferencedNames.scanQuery(ParsedQuery.parseQuery(tokens));
    }
    ReferencedNames names = ReferencedNames.scanUtilityStatement(tokens);
    for (Token token : tokens.asList()) {
      if (tokens.get(0).isWord("do") && token.kind() == Token.Kind.STRING) {
        names = addBody(names, "the DO block", token.value());
      }
    }
    int languageIndex = tokens.findKeywords("language") + 1;
    if (tokens.get(0).isWord("do")
        && tokens.containsKeywords("language")
        && !tokens.get(languageIndex).value().equals("plpgsql")) {
      throw createOpaqueCodeRefusal("the DO block");
    }
    return names;
  }

  private boolean readSelfContained(ReferencedNames names)
      throws IOException, InterruptedException {
    try {
      return checkCommittedCatalog(names).selfContained();
    } catch (SqlException refusal) {
      return false;
    }
  }

  /** The client's transaction may have an old snapshot, or must not take one yet. */
  private Analysis checkCommittedCatalog(ReferencedNames names)
      throws IOException, InterruptedException {
    return pool.callWithConnection(connection -> checkNames(names, connection));
  }

  /** Throws 0A000 if {@code statementNames} can reach a sharded table. */
  private Analysis checkNames(ReferencedNames statementNames, BackendConnection connection)
      throws IOException {
    boolean selfContained = true;
    ReferencedNames names = statementNames;
    ReferencedNames checkedNames;
    do {
      checkedNames = names;
      for (Dependency dependency :
          DependencyQuery.findDependencies(connection, checkedNames, authority.getTableNames())) {
        switch (dependency.kind()) {
          case SHARDED_RELATION ->
              throw SqlException.createUnsupported(
                  "a routine or view of this statement references sharded "
                      + dependency.description(),
                  "It would see only one shard. Query the table in a separate statement.");
          case OPAQUE_CODE -> throw createOpaqueCodeRefusal(dependency.description());
          case STRING_BODY -> names = addBody(names, dependency.description(), dependency.body());
          case NAMED_OBJECT -> selfContained &= !checkedNames.equals(statementNames);
        }
      }
    } while (!names.equals(checkedNames));
    return new Analysis(selfContained, containsDdl(names));
  }

  /** Every word of a routine's body is among its nested relation names. */
  private static boolean containsDdl(ReferencedNames names) {
    List<String> words = names.getNames(ReferencedNames.Kind.NESTED_RELATION);
    return words.contains("alter")
        || words.contains("drop")
        || (words.contains("create") && words.contains("replace"));
  }

  private static ReferencedNames addBody(ReferencedNames names, String description, String body) {
    TokenRange tokens = TokenRange.tokenize(body);
    if (tokens.containsIndex(index -> isDynamicSql(tokens, index))) {
      throw createOpaqueCodeRefusal(description);
    }
    return names.addRoutineBody(tokens);
  }

  /** The keyword also occurs in GRANT EXECUTE ON and in a trigger's EXECUTE FUNCTION name(). */
  private static boolean isDynamicSql(TokenRange tokens, int index) {
    return tokens.get(index).isWord("execute")
        && !tokens.get(index + 1).isWord("on")
        && !(tokens.get(index + 1).isAnyWord(ROUTINE_KINDS)
            && tokens.get(index + 2).isIdentifier()
            && (tokens.get(index + 3).isSymbol("(") || tokens.get(index + 3).isSymbol(".")));
  }

  private static SqlException createOpaqueCodeRefusal(String description) {
    return SqlException.createUnsupported(
        "the tables that " + description + " accesses cannot be determined",
        "Dynamic SQL and other languages could see only one shard of an adopted table. Use static"
            + " SQL or PL/pgSQL, or connect to the server directly.");
  }
}
