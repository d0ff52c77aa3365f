package dev.lockstep.sql.merge;

import java.util.Set;

/** The types whose binary value is an OID that is valid on one shard only, with their arrays. */
public final class ObjectIdentifierTypes {
  /** regproc, regprocedure, regoper, regoperator, regclass, regtype and the later ones. */
  private static final Set<Integer> CATALOG_TYPE_OIDS =
      Set.of(
          24, 1008, 2202, 2207, 2203, 2208, 2204, 2209, 2205, 2210, 2206, 2211, 4089, 4090, 4096,
          4097, 4191, 4192);

  /** regconfig and regdictionary. */
  private static final Set<Integer> TEXT_SEARCH_TYPE_OIDS = Set.of(3734, 3735, 3769, 3770);

  private ObjectIdentifierTypes() {}

  public static boolean containsType(int typeOid) {
    return isShardLocal(typeOid) || TEXT_SEARCH_TYPE_OIDS.contains(typeOid);
  }

  /** Excludes the text search types, whose built-in objects have the same OIDs on all shards. */
  static boolean isShardLocal(int typeOid) {
    return CATALOG_TYPE_OIDS.contains(typeOid);
  }
}
