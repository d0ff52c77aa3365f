package dev.lockstep.gateway.schema;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.ObjectModification.Kind;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the statements of a transaction whose result could depend on the order in which they run.
 * Most run at once. At COMMIT the queued DDL on shared objects follows, and then that on sharded
 * tables; neither sees what the transaction has not committed.
 */
record DdlOrder(Session session) {
  private static final Set<String> TABLE_COMMANDS =
      Words.parseSet("call delete insert merge table truncate update");

  /** Returns whether the queued {@code statement} may need uncommitted DDL on a shared object. */
  boolean dependsOnExecutedDdl(Statement statement) {
    return findUsedName(statement, session.getTransaction().getModifications(), true) != null;
  }

  /** Throws 0A000 if {@code statement} may use an object that only server 0 has modified. */
  void checkAdoptedTableDdl(Statement statement) {
    String name =
        statement instanceof Statement.CreatePartition
            ? null
            : findUsedName(statement, session.getTransaction().getModifications(), false);
    if (name != null) {
      throw SqlException.createUnsupported(
          "DDL on an adopted table cannot use \"%s\", which its transaction has modified on server 0 only"
              .formatted(name),
          "Modify the object directly on every server first.");
    }
  }

  static boolean altersDefaultPrivileges(TokenRange tokens) {
    return tokens.matchesWords(0, "alter", "default", "privileges");
  }

  /** Throws 0A000 if {@code statement}, which runs at once, may use an object of queued DDL. */
  void checkImmediateStatement(Statement statement) {
    String name = findUsedName(statement, listQueuedModifications(), false);
    if (name != null) {
      throw SqlException.createUnsupported(
          "the statement may use \"%s\", whose DDL waits for COMMIT with DDL on a sharded table"
              .formatted(name),
          "Use a later transaction.");
    } else if (listQueuedSharedDdl().stream().anyMatch(ddl -> altersDefaultPrivileges(ddl.tokens()))
        && mayCreateGrantableObject(statement)) {
      throw SqlException.createUnsupported(
          "the statement may create an object, but ALTER DEFAULT PRIVILEGES waits for COMMIT with"
              + " DDL on a sharded table",
          "Alter the default privileges in an earlier transaction.");
    }
  }

  private boolean mayCreateGrantableObject(Statement statement) {
    if (statement instanceof Statement.CreateIndex || statement instanceof Statement.TriggerDdl) {
      return false;
    }
    UsedObjects used = new UsedObjects(session, statement, listQueuedSharedDdl());
    return switch (statement) {
      case Statement.AlterTable _ ->
          used.containsName("identity")
              || QueuedSequence.SERIAL_TYPES.stream().anyMatch(used::containsName);
      case Statement.Query query
          when query.tokens().containsKeywords("into")
              && !query.tokens().containsKeywords("insert")
              && !query.tokens().containsKeywords("merge") ->
          true;
      default -> used.containsName("create");
    };
  }

  /** Throws 0A000 if {@code ddl} modifies an object that queued DDL on a table may use. */
  void checkSharedDdl(Statement.Utility ddl) {
    for (Statement queued : session.getTransaction().getSchemaStatements()) {
      String name =
          queued instanceof Statement.Utility || queued instanceof Statement.CreatePartition
              ? null
              : findUsedName(queued, ObjectModification.listModifications(ddl.tokens()), false);
      if (name != null) {
        throw SqlException.createUnsupported(
            "\"%s\" cannot be altered, replaced or dropped after DDL on a sharded table that may use it"
                .formatted(name),
            "Use a later transaction.");
      }
    }
  }

  /** Throws 0A000 unless {@code ddl} can run at COMMIT in a transaction of its own. */
  void checkQueueable(Statement.Utility ddl) {
    if (ddl.tokens().get(0).isWord("do") && mayReachTables(ddl)) {
      throw SqlException.createUnsupported(
          "a DO block that may use tables cannot wait for COMMIT with DDL on a sharded table",
          "Run the block in another transaction.");
    } else if (session.getTransaction().hasUnshardedDdl()
        && ObjectModification.listModifications(ddl.tokens()).stream()
            .anyMatch(
                modification ->
                    modification.kind() == Kind.ALTERATION
                        && isCommittedObject(modification.name()))) {
      throw SqlException.createUnsupported(
          "DDL that waits for COMMIT with DDL on a sharded table cannot alter or drop a type or"
              + " routine, because it would not see the transaction's DDL on other relations",
          "Alter or drop the object in another transaction.");
    }
  }

  /** Also considers the routines that {@code block} calls. */
  private boolean mayReachTables(Statement.Utility block) {
    List<TokenRange> code = new ArrayList<>(ObjectModification.listCode(block.tokens()));
    UsedObjects used = new UsedObjects(session, block, listQueuedSharedDdl());
    code.addAll(used.listBodies());
    return code.stream().anyMatch(DdlOrder::mayUseTables)
        || used.containsRelation(code.stream().flatMap(DdlOrder::findSourceNames).toList());
  }

  /** Returns the identifiers that follow FROM or JOIN, without their schemas. */
  private static Stream<String> findSourceNames(TokenRange code) {
    return IntStream.range(0, code.size())
        .filter(index -> code.get(index).isWord("from") || code.get(index).isWord("join"))
        .mapToObj(index -> code.get(code.get(index + 2).isSymbol(".") ? index + 3 : index + 1))
        .filter(Token::isIdentifier)
        .map(Token::value);
  }

  private static boolean mayUseTables(TokenRange code) {
    boolean isDynamic = code.containsIndex(index -> code.get(index).isWord("execute"));
    return code.asList().stream()
        .filter(
            token ->
                token.kind() == Token.Kind.WORD || (isDynamic && token.kind() == Token.Kind.STRING))
        .flatMap(token -> Stream.of(token.value().toLowerCase(Locale.ROOT).split("\\W+", -1)))
        .anyMatch(TABLE_COMMANDS::contains);
  }

  private boolean isCommittedObject(String name) {
    String query =
        """
        SELECT 1 FROM (SELECT oid, typname FROM pg_catalog.pg_type UNION ALL SELECT oid, proname FROM pg_catalog.pg_proc
          UNION ALL SELECT oid, collname FROM pg_catalog.pg_collation) object WHERE oid >= 16384 AND typname =
        """;
    return !session.evaluateQuery(query + Sql.quoteLiteral(name), List.of(), true).isEmpty();
  }

  private @Nullable String findUsedName(
      Statement statement,
      Collection<ObjectModification> modifications,
      boolean includesCreations) {
    List<String> names =
        modifications.stream()
            .filter(
                modification ->
                    switch (modification.kind()) {
                      case CREATION -> includesCreations;
                      // On adopted servers, only server 0 gets the value or owner.
                      case NEUTRAL -> session.getServices().shards().hasExternalShards();
                      // A trigger calls the body that its function has when it fires.
                      case DEFINITION -> !(statement instanceof Statement.TriggerDdl);
                      case ALTERATION -> true;
                    })
            .map(ObjectModification::name)
            .toList();
    if (names.isEmpty()) {
      return null;
    }
    UsedObjects used = new UsedObjects(session, statement, listQueuedSharedDdl());
    return names.stream().filter(used::containsName).findFirst().orElse(null);
  }

  private List<ObjectModification> listQueuedModifications() {
    return listQueuedSharedDdl().stream()
        .flatMap(ddl -> ObjectModification.listModifications(ddl.tokens()).stream())
        .toList();
  }

  private List<Statement.Utility> listQueuedSharedDdl() {
    return session.getTransaction().getSchemaStatements().stream()
        .filter(SharedObjectExecutor::isShared)
        .map(Statement.Utility.class::cast)
        .toList();
  }
}
