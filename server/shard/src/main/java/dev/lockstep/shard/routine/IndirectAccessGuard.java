package dev.lockstep.shard.routine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.lockstep.client.SharedRead;
import dev.lockstep.core.SqlState;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.ParserMemory;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.ReferencedNames;
import dev.lockstep.sql.query.RoutineGraph;
import dev.lockstep.sql.query.SessionStateCheck;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement on an external server unless the catalog shows that it accesses sharded
 * tables only through its own references, which the gateway has routed. Lockstep can create no role
 * there, so PostgreSQL's privileges cannot enforce that. Direct clients run DDL unseen, so a cached
 * verdict applies only to the {@link CatalogVersion} that was read before it. Thread-safe.
 */
public final class IndirectAccessGuard {
  private static final Set<String> DEFINITION_COMMANDS =
      Words.parseSet("drop comment grant revoke lock");
  private static final Set<String> ROUTINE_KINDS = Words.parseSet("function procedure routine");
  private static final Set<String> SIGNAL_FUNCTIONS =
      Words.parseSet("pg_cancel_backend pg_terminate_backend");
  private static final String FEATURE_NOT_SUPPORTED = "0A000";
  private static final int MAX_CACHED_NAME_COUNT = 50_000;
  private static final int MAX_CACHED_SQL_LENGTH = 128 << 10;

  /** Identifies the state of everything that a verdict depends on. */
  public record CatalogVersion(String signature, List<String> shardedTables) {}

  /**
   * The properties of an accepted statement.
   *
   * @param selfContained whether the statement names only sharded relations and built-in code
   * @param containsDdl whether code that it runs can alter, replace or drop an object
   */
  public record Analysis(boolean selfContained, boolean containsDdl, boolean signalsBackends) {}

  private record Verdict(
      CatalogVersion version, Analysis analysis, @Nullable SqlException refusal) {}

  private final ConnectionPool pool;
  private final ServingAuthority authority;
  private final SharedRead<CatalogVersion> versionRead = new SharedRead<>(this::queryVersion);
  private volatile CatalogVersion lastVersion = new CatalogVersion("", List.of());

  private final Cache<ReferencedNames, Verdict> verdicts =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_NAME_COUNT)
          .<ReferencedNames, Verdict>weigher((names, _) -> names.names().size())
          .executor(Runnable::run)
          .build();

  private final LoadingCache<String, ReferencedNames> namesBySql =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_SQL_LENGTH)
          .<String, ReferencedNames>weigher((sql, _) -> sql.length())
          .executor(Runnable::run)
          .build(IndirectAccessGuard::scanStatement);

  public IndirectAccessGuard(ConnectionPool pool, ServingAuthority authority) {
    this.pool = pool;
    this.authority = authority;
  }

  /** Returns a version that includes all DDL which committed before the call. */
  public CatalogVersion readVersion() throws IOException {
    try {
      return versionRead.read();
    } catch (CompletionException failure) {
      throw new IOException("the catalog cannot be read: " + failure.getMessage(), failure);
    }
  }

  /**
   * Returns a possibly outdated version, which {@link #readVersion} must confirm before a commit.
   */
  public CatalogVersion getLastVersion() {
    return lastVersion;
  }

  private CatalogVersion queryVersion() {
    try {
      lastVersion =
          new CatalogVersion(
              pool.callWithConnection(DependencyQuery::readSignature), authority.getTableNames());
      return lastVersion;
    } catch (IOException failure) {
      throw new CompletionException(failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new CompletionException(interruption);
    }
  }

  /**
   * Returns whether {@code template} is accepted and names only sharded relations and built-in
   * code.
   */
  public boolean isSelfContained(StatementTemplate template, CatalogVersion version)
      throws IOException, InterruptedException {
    return getVerdict(getNames(template), version).analysis().selfContained();
  }

  /**
   * Throws 0A000 if {@code template} can access a sharded table indirectly.
   *
   * @param ddlExecuted whether {@code connection} has uncommitted DDL, so that the check must use
   *     it
   * @param signalsDenied whether to throw 42501 if the statement can signal a backend
   */
  public Analysis checkStatement(
      StatementTemplate template,
      BackendConnection connection,
      boolean ddlExecuted,
      boolean signalsDenied)
      throws IOException, InterruptedException {
    ReferencedNames names = getNames(template);
    if (names.names().isEmpty()) {
      return new Analysis(true, false, false);
    } else if (ddlExecuted
        && !connection.queryValues("SHOW transaction_isolation").contains("read committed")) {
      // The transaction's snapshot hides later DDL, which its statements execute nevertheless.
      checkCommittedCatalog(names);
    }
    Analysis analysis = ddlExecuted ? checkNames(names, connection) : checkCommittedCatalog(names);
    if (signalsDenied && analysis.signalsBackends()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to signal a backend of an adopted server",
          "Use the login \"operator\".");
    }
    return analysis;
  }

  /**
   * Throws 0A000 if {@code template} may have accessed a sharded table indirectly. Call it after
   * the execution, and before a commit. It sees DDL that committed after {@link #checkStatement},
   * such as a migration for whose lock the statement waited.
   */
  public void recheckStatement(StatementTemplate template)
      throws IOException, InterruptedException {
    checkCommittedCatalog(getNames(template));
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
    return ParserMemory.parseStatement(sql, IndirectAccessGuard::collectNames);
  }

  private static ReferencedNames collectNames(String sql) {
    TokenRange tokens = tokenizeStatement(sql);
    if (executesNoRoutine(tokens)) {
      return new ReferencedNames(Set.of(), false);
    } else if (ParsedQuery.startsQuery(tokens.get(0))) {
      return ReferencedNames.scanQuery(ParsedQuery.parseQuery(tokens));
    }
    ReferencedNames names = ReferencedNames.scanUtilityStatement(tokens);
    for (Token token : tokens.asList()) {
      if (tokens.get(0).isWord("do") && token.kind() == Token.Kind.STRING) {
        checkBody("the DO block", token.value());
        names = names.addRoutineBody(TokenRange.tokenize(token.value()));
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

  /** The client's transaction may have an old snapshot, or must not take one yet. */
  private Analysis checkCommittedCatalog(ReferencedNames names)
      throws IOException, InterruptedException {
    Verdict verdict = getVerdict(names, readVersion());
    if (verdict.refusal() != null) {
      throw verdict.refusal();
    }
    return verdict.analysis();
  }

  private Verdict getVerdict(ReferencedNames names, CatalogVersion version)
      throws IOException, InterruptedException {
    Verdict verdict = verdicts.getIfPresent(names);
    if (verdict == null || !verdict.version().equals(version)) {
      try {
        Analysis analysis = pool.callWithConnection(connection -> checkNames(names, connection));
        verdict = new Verdict(version, analysis, null);
      } catch (SqlException refusal) {
        if (!refusal.getSqlState().equals(FEATURE_NOT_SUPPORTED)) {
          throw refusal;
        }
        verdict = new Verdict(version, new Analysis(false, false, false), refusal);
      }
      // DDL during the analysis could be undone later, which restores the signature.
      if (readVersion().equals(version)) {
        verdicts.put(names, verdict);
      }
    }
    return verdict;
  }

  /** Throws 0A000 if {@code statementNames} can reach a sharded table. */
  private Analysis checkNames(ReferencedNames statementNames, BackendConnection connection)
      throws IOException {
    RoutineGraph graph =
        DependencyQuery.readGraph(connection, statementNames, authority.getTableNames());
    boolean selfContained = !graph.namesUserObject();
    for (RoutineGraph.Vertex vertex : graph.vertices()) {
      switch (vertex.kind()) {
        case SHARDED_RELATION ->
            throw SqlException.createUnsupported(
                "a routine or view of this statement references sharded " + vertex.description(),
                "It would see only one shard. Query the table in a separate statement.");
        case OPAQUE_CODE -> throw createOpaqueCodeRefusal(vertex.description());
        case SHARDED_SEQUENCE -> throw createSetvalRefusal();
        case STRING_BODY -> checkBody(vertex.description(), vertex.body());
        case USER_TRIGGER -> selfContained = false;
        default -> {}
      }
    }
    ReferencedNames names = graph.names();
    if (names.getNames(ReferencedNames.Kind.SET_SEQUENCE).contains("")) {
      throw createSetvalRefusal();
    }
    boolean signalsBackends =
        names.names().stream().anyMatch(name -> SIGNAL_FUNCTIONS.contains(name.text()));
    return new Analysis(selfContained && !signalsBackends, containsDdl(names), signalsBackends);
  }

  /** Every word of a routine's body is among its nested relation names. */
  private static boolean containsDdl(ReferencedNames names) {
    List<String> words = names.getNames(ReferencedNames.Kind.NESTED_RELATION);
    return words.contains("alter")
        || words.contains("drop")
        || (words.contains("create") && words.contains("replace"));
  }

  private static void checkBody(String description, String body) {
    SessionStateCheck.checkNoSeedAssignment(body);
    TokenRange tokens = TokenRange.tokenize(body);
    if (tokens.containsIndex(index -> isDynamicSql(tokens, index))) {
      throw createOpaqueCodeRefusal(description);
    }
  }

  /** The keyword also occurs in GRANT EXECUTE ON and in a trigger's EXECUTE FUNCTION name(). */
  private static boolean isDynamicSql(TokenRange tokens, int index) {
    return tokens.get(index).isWord("execute")
        && !tokens.get(index + 1).isWord("on")
        && !(tokens.get(index + 1).isAnyWord(ROUTINE_KINDS)
            && tokens.get(index + 2).isIdentifier()
            && (tokens.get(index + 3).isSymbol("(") || tokens.get(index + 3).isSymbol(".")));
  }

  private static SqlException createSetvalRefusal() {
    return SqlException.createUnsupported(
        "setval in a routine, view or DO block could modify a sharded sequence on one server only",
        "Send SELECT setval(...) as a statement, or name an unsharded sequence by a constant.");
  }

  private static SqlException createOpaqueCodeRefusal(String description) {
    return SqlException.createUnsupported(
        "the tables that " + description + " accesses cannot be determined",
        "Dynamic SQL and other languages could see only one shard of an adopted table. Use static"
            + " SQL or PL/pgSQL, or connect to the server directly.");
  }
}
