package dev.lockstep.sql.catalog;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.Set;

/** Restricts the functions that can receive a virtual OID. PostgreSQL's own return NULL for one. */
final class FunctionAllowlist {
  /** {@link CatalogFunctions} and {@link ComputedNames} rewrite these. */
  private static final Set<String> REWRITTEN_NAMES =
      Words.parseSet(
          """
          col_description pg_get_constraintdef pg_get_expr pg_get_indexdef pg_partition_root
          pg_table_is_visible to_regclass
          """);

  /** These take no relation, or have the same result for a leaf partition as for an unknown OID. */
  private static final Set<String> INDEPENDENT_NAMES =
      Words.parseSet(
          """
          aclexplode current_setting format_type has_database_privilege has_schema_privilege
          has_tablespace_privilege pg_collation_is_visible pg_encoding_to_char pg_function_is_visible
          pg_get_function_arguments pg_get_function_identity_arguments pg_get_function_result
          pg_get_functiondef pg_get_partkeydef pg_get_ruledef pg_get_serial_sequence
          pg_get_statisticsobjdef pg_get_statisticsobjdef_columns pg_get_triggerdef pg_get_userbyid
          pg_get_viewdef pg_has_role pg_indexam_has_property pg_is_other_temp_schema
          pg_sequence_last_value pg_tablespace_location pg_type_is_visible shobj_description to_regnamespace to_regrole to_regtype
          _pg_char_max_length _pg_datetime_precision _pg_expandarray _pg_numeric_precision _pg_numeric_scale
          """);

  private FunctionAllowlist() {}

  static boolean isRewritten(String name) {
    return REWRITTEN_NAMES.contains(name) || RemoteCall.isRemoteFunction(name);
  }

  /** Throws 0A000 if {@code query} passes a column to a function that is not allowed. */
  static void checkCalls(Node query) {
    for (Node call : query.findNodes(NodeKind.CALL)) {
      String name = call.getName();
      if (call.containsKind(NodeKind.COLUMN)
          && !BuiltInFunctions.dependsOnlyOnArguments(name)
          && !isRewritten(name)
          && !INDEPENDENT_NAMES.contains(name)) {
        throw SqlException.createUnsupported(
            "function " + name + " cannot be evaluated for the partitions of other shards",
            "Select one relation by relname or by a regclass constant.");
      }
    }
  }
}
