package dev.lockstep.wire.link;

import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.PayloadWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A statement with parameter values.
 *
 * @param bindings the part of a Bind message after the statement name
 */
@SuppressWarnings("ArrayRecordComponent") // Bindings are forwarded without a copy and not compared.
public record BoundStatement(StatementTemplate template, byte[] bindings) {
  /** Returns a statement that has no parameters and references no managed table. */
  public static BoundStatement ofSql(String sql) {
    return ofSql(sql, List.of(), Formats.TEXT);
  }

  /** Returns a statement that references no managed table. */
  public static BoundStatement ofSql(
      String sql, List<Parameter> parameters, Formats resultFormats) {
    return new BoundStatement(
        new StatementTemplate(sql, getTypes(parameters), Versions.NONE, Access.READ, false),
        encodeBindings(parameters, resultFormats));
  }

  public static List<Integer> getTypes(List<Parameter> parameters) {
    List<Integer> types = new ArrayList<>(parameters.size());
    for (Parameter parameter : parameters) {
      types.add(parameter.typeOid());
    }
    return types;
  }

  public static byte[] encodeBindings(List<Parameter> parameters, Formats resultFormats) {
    PayloadWriter payload = new PayloadWriter(256).writeShort(parameters.size());
    for (Parameter parameter : parameters) {
      payload.writeShort(parameter.binary() ? 1 : 0);
    }
    payload.writeShort(parameters.size());
    for (Parameter parameter : parameters) {
      payload.writeValue(parameter.value());
    }
    resultFormats.encode(payload);
    return payload.toByteArray();
  }
}
