package dev.lockstep.gateway.query;

import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayList;
import java.util.List;

/** Binds statements that are derived from a client's query to its versions and parameters. */
record StatementBinder(Versions versions, List<Parameter> parameters) {
  /** PostgreSQL's FirstUnpinnedObjectId. A type with a higher OID can differ between shards. */
  static final int FIRST_LOCAL_OID = 12_000;

  static boolean isBuiltInType(int typeOid) {
    return Integer.compareUnsigned(typeOid, FIRST_LOCAL_OID) < 0;
  }

  /**
   * Declares the types that PostgreSQL inferred for the client's query. A derived statement has
   * only a part of that text, from which it could infer another type, or none.
   */
  StatementBinder withParameterTypes(List<Integer> typeOids) {
    List<Parameter> typed = new ArrayList<>(parameters);
    for (int index = 0; index < typed.size(); index++) {
      Parameter parameter = typed.get(index);
      if (isBuiltInType(typeOids.get(index))) {
        typed.set(index, new Parameter(typeOids.get(index), parameter.binary(), parameter.value()));
      }
    }
    return new StatementBinder(versions, typed);
  }

  StatementTemplate createTemplate(String sql, Access access, boolean reusable) {
    return new StatementTemplate(
        sql, BoundStatement.getTypes(parameters), versions, access, reusable);
  }

  BoundStatement bindTemplate(StatementTemplate template, Formats resultFormats) {
    return new BoundStatement(template, BoundStatement.encodeBindings(parameters, resultFormats));
  }

  /** Binds a read that the shard does not keep prepared. */
  BoundStatement bindStatement(String sql, Formats resultFormats) {
    return bindTemplate(createTemplate(sql, Access.READ, false), resultFormats);
  }
}
