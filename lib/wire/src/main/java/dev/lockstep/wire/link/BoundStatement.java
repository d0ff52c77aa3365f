package dev.lockstep.wire.link;

import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.PayloadWriter;
import java.nio.ByteBuffer;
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

  /** Like {@link #ofSql(String)}, for a statement that each connection keeps prepared. */
  public static BoundStatement ofReusableSql(String sql) {
    return new BoundStatement(
        new StatementTemplate(sql, List.of(), Versions.NONE, Access.READ, true),
        encodeBindings(List.of(), Formats.TEXT));
  }

  /** Returns the size of the text and the bindings. */
  public int getByteCount() {
    return template.sql().length() + bindings.length;
  }

  public static List<Integer> getTypes(List<Parameter> parameters) {
    List<Integer> types = new ArrayList<>(parameters.size());
    for (Parameter parameter : parameters) {
      types.add(parameter.typeOid());
    }
    return types;
  }

  /** Returns the bindings of all the parameters of {@code statements}, with results in text. */
  public static byte[] concatenateBindings(List<BoundStatement> statements) {
    PayloadWriter formats = new PayloadWriter(256);
    PayloadWriter values =
        new PayloadWriter(statements.size() * statements.getFirst().bindings.length);
    int totalCount = 0;
    for (BoundStatement statement : statements) {
      ByteBuffer bindings = ByteBuffer.wrap(statement.bindings);
      int count = Short.toUnsignedInt(bindings.getShort(0));
      int start = (count + 2) * Short.BYTES;
      int end = start;
      for (int index = 0; index < count; index++) {
        end += Integer.BYTES + Math.max(0, bindings.getInt(end));
      }
      formats.writeBytes(statement.bindings, Short.BYTES, count * Short.BYTES);
      values.writeBytes(statement.bindings, start, end - start);
      totalCount += count;
    }
    PayloadWriter payload = new PayloadWriter(formats.size() + values.size() + 3 * Short.BYTES);
    payload.writeShort(totalCount).writeBytes(formats.toByteArray());
    payload.writeShort(totalCount).writeBytes(values.toByteArray());
    Formats.TEXT.encode(payload);
    return payload.toByteArray();
  }

  /** Encodes one format code for each parameter, the values, and the result formats. */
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
