package dev.lockstep.shard.routine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.query.RoutineGraph;
import dev.lockstep.sql.query.TriggerEffects;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The ways in which a statement can reach user-defined code on a server of Lockstep's own, as of
 * one reading of the catalog. Immutable once it is read.
 */
public final class UserCode {
  private record Trigger(boolean precedesInsert, boolean firesOnInsert, TriggerEffects effects) {}

  private static final Map<String, String> SETTINGS = Map.of("search_path", "pg_catalog");

  /** The bits of pg_trigger.tgtype. */
  private static final int TRIGGER_BEFORE = 2;

  private static final int TRIGGER_INSERT = 4;

  /**
   * OIDs from 16384 belong to objects that users created. A table's id is in the names of its
   * namespaces, including those of a change. pg_depend omits built-in functions, so calls of the
   * stateful ones are searched in the expression trees. The query locks no user's relation.
   */
  private static final String QUERY =
      """
      WITH namespace AS (
        SELECT oid, nspname, nspname !~ '^(lockstep(_|$)|pg_temp)' AS is_client,
          substring(nspname FROM '^lockstep_t([0-9]+)') AS table_id
        FROM pg_namespace
      ), routine AS (
        SELECT p.oid, proname, prorettype FROM pg_proc p
        JOIN pg_language l ON l.oid = prolang JOIN namespace n ON n.oid = pronamespace
        WHERE p.oid >= 16384 AND is_client AND (lanname IN ('c', 'internal') AND prokind = 'f'
          AND (provolatile = 'i' OR (probin ~ '/({libraries})$' AND proname <> 'set_limit'))) IS NOT TRUE
      ), stateful_call(pattern) AS (
        SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc WHERE proname IN ('set_config',
          'pg_advisory_lock', 'pg_advisory_lock_shared', 'pg_try_advisory_lock', 'pg_try_advisory_lock_shared')
      ), caller(relation_oid) AS (
        SELECT CASE classid WHEN 'pg_class'::regclass THEN objid
            WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = objid)
            ELSE 0 END
        FROM routine JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = routine.oid
        -- These are reached only through a name or a trigger.
        WHERE classid <> ALL ('{pg_proc,pg_rewrite,pg_policy,pg_trigger,pg_event_trigger,pg_language}'::regclass[])
        UNION SELECT conrelid FROM pg_constraint
          WHERE coninhcount = 0 AND (condeferrable OR conbin::text ~ (TABLE stateful_call))
        UNION SELECT adrelid FROM pg_partitioned_table JOIN pg_attrdef ON adrelid = partrelid
          WHERE adbin::text ~ (TABLE stateful_call)
      )
      SELECT 'NAME', proname::text, 0, '' FROM routine WHERE prorettype <> 'trigger'::regtype
      UNION SELECT 'RELATION', relname, 0, '' FROM pg_class c JOIN namespace n ON n.oid = relnamespace
        WHERE c.oid >= 16384 AND is_client AND relkind IN ('r', 'p', 'v', 'm', 'f')
      UNION SELECT 'IMPLICIT', '', 0, '' FROM caller WHERE relation_oid = 0
      UNION SELECT 'TABLE', table_id, 0, '' FROM caller JOIN pg_class c ON c.oid = relation_oid
        JOIN namespace n ON n.oid = relnamespace WHERE table_id IS NOT NULL
      UNION SELECT CASE WHEN tgqual::text ~ ':funcid ' THEN 'OPAQUE_TRIGGER'
            WHEN tgqual IS NULL THEN 'TRIGGER' ELSE 'CONDITIONAL_TRIGGER' END, table_id, tgtype,
          CASE WHEN lanname = 'plpgsql' AND length(prosrc) <= 4096 THEN prosrc
            WHEN probin ~ '/moddatetime$' THEN 'BEGIN NEW.modified := now(); RETURN NEW; END'
            ELSE 'unknown' END
        FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN namespace n ON n.oid = relnamespace
        JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
        WHERE tgparentid = 0 AND NOT tgisinternal AND nspname = 'lockstep_t' || table_id
          AND pronamespace IN (SELECT oid FROM namespace WHERE is_client)
      """
          .replace("{libraries}", RoutineGraph.TABLE_FREE_LIBRARIES);

  private final long epoch;
  private final long readNanos = System.nanoTime();
  private final Set<Versions.TableVersion> tableVersions;
  private final Set<String> routineNames = new HashSet<>();
  private final Set<String> relationNames = new HashSet<>();

  /** The tables whose definition calls a routine or has a deferrable constraint. */
  private final Set<Long> callingTableIds = new HashSet<>();

  private final Map<Long, List<Trigger>> triggersByTableId = new HashMap<>();

  /** Whether an operator, cast or type has a routine, which a statement can reach unnamed. */
  private boolean hasImplicitRoutine;

  private UserCode(long epoch, Set<Versions.TableVersion> tableVersions) {
    this.epoch = epoch;
    this.tableVersions = tableVersions;
  }

  /** {@code epoch} and {@code tableVersions} must have been current before the call. */
  static UserCode readCatalog(
      BackendConnection connection, long epoch, Set<Versions.TableVersion> tableVersions)
      throws IOException {
    UserCode code = new UserCode(epoch, tableVersions);
    List<Message> rows = new ArrayList<>();
    connection.applySettings(SETTINGS, List.of());
    connection.sendQuery(QUERY);
    connection.readResponse(rows::add);
    List<Message> triggerRows = new ArrayList<>();
    for (Message row : rows) {
      switch (getText(row, 0)) {
        case "NAME" -> code.routineNames.add(getText(row, 1));
        case "RELATION" -> code.relationNames.add(getText(row, 1));
        case "IMPLICIT" -> code.hasImplicitRoutine = true;
        case "TABLE" -> code.callingTableIds.add(Long.parseLong(getText(row, 1)));
        default -> triggerRows.add(row);
      }
    }
    triggerRows.forEach(code::addTrigger);
    return code;
  }

  private void addTrigger(Message row) {
    String kind = getText(row, 0);
    int type = Integer.parseInt(getText(row, 2));
    String source = getText(row, 3);
    TriggerEffects effects =
        kind.equals("OPAQUE_TRIGGER") ? TriggerEffects.UNKNOWN : TriggerEffects.analyzeBody(source);
    if (effects != TriggerEffects.UNKNOWN
        && !Lexer.findIdentifiers(source, routineNames::contains).isEmpty()) {
      effects = TriggerEffects.UNKNOWN;
    } else if (effects == TriggerEffects.MAPS_VALUES && kind.equals("CONDITIONAL_TRIGGER")) {
      effects = TriggerEffects.COMPARES_VALUES;
    }
    boolean firesOnInsert = (type & TRIGGER_INSERT) != 0;
    triggersByTableId
        .computeIfAbsent(Long.parseLong(getText(row, 1)), _ -> new ArrayList<>())
        .add(new Trigger(firesOnInsert && (type & TRIGGER_BEFORE) != 0, firesOnInsert, effects));
  }

  private static String getText(Message row, int columnIndex) {
    return requireNonNull(DataRows.decodeText(row, columnIndex));
  }

  long getEpoch() {
    return epoch;
  }

  long getAgeNanos() {
    return System.nanoTime() - readNanos;
  }

  boolean coversTables(Versions versions) {
    return tableVersions.containsAll(versions.tables());
  }

  /** Returns whether {@code name} belongs to a routine or an unpartitioned relation. */
  public boolean isDefinedName(String name) {
    return routineNames.contains(name) || relationNames.contains(name);
  }

  /**
   * Returns whether {@code template} can run a routine that it does not name, or leave a deferred
   * check. A trigger that only modifies its row does not count.
   */
  public boolean mayRunUnnamedCode(StatementTemplate template) {
    if (hasImplicitRoutine) {
      return true;
    } else if (template.access() == Access.READ) {
      return false;
    }
    for (Versions.TableVersion table : template.versions().tables()) {
      if (callingTableIds.contains(table.tableId())) {
        return true;
      }
    }
    return listTriggers(template).stream()
        .anyMatch(trigger -> trigger.effects() == TriggerEffects.UNKNOWN);
  }

  /**
   * Returns whether no trigger of the write {@code template} can observe that it shares its
   * transaction, and so its start time, with other writes.
   */
  public boolean permitsSharedTransaction(StatementTemplate template) {
    List<Trigger> triggers = listTriggers(template);
    if (hasImplicitRoutine && !triggers.isEmpty()) {
      return false;
    } else if (template.access() == Access.APPEND) {
      // The trigger of a new row has no stored value with which it could compare the time.
      return triggers.stream().allMatch(trigger -> trigger.effects() != TriggerEffects.UNKNOWN);
    }
    // ON CONFLICT compares the row that the triggers have returned with the stored rows.
    boolean isUpsert = Lexer.readFirstToken(template.sql()).isWord("insert");
    return triggers.stream()
        .allMatch(
            trigger ->
                trigger.effects() == TriggerEffects.MAPS_VALUES
                    && !(isUpsert && trigger.precedesInsert()));
  }

  /** An UPDATE that moves a row to another partition also fires the INSERT and DELETE triggers. */
  private List<Trigger> listTriggers(StatementTemplate template) {
    List<Trigger> triggers = new ArrayList<>();
    for (Versions.TableVersion table : template.versions().tables()) {
      for (Trigger trigger : triggersByTableId.getOrDefault(table.tableId(), List.of())) {
        if (template.access() != Access.APPEND || trigger.firesOnInsert()) {
          triggers.add(trigger);
        }
      }
    }
    return triggers;
  }
}
