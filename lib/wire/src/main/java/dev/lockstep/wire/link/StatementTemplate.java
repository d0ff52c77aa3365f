package dev.lockstep.wire.link;

import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.util.List;

/**
 * A statement without its parameter values.
 *
 * @param parameterTypes type OIDs; 0 lets PostgreSQL infer the type
 * @param reusable whether the shard keeps the statement prepared
 */
public record StatementTemplate(
    String sql, List<Integer> parameterTypes, Versions versions, Access access, boolean reusable) {
  /** Returns a statement that has no parameters and references no managed table. */
  public static StatementTemplate ofSql(String sql) {
    return new StatementTemplate(sql, List.of(), Versions.NONE, Access.READ, false);
  }

  public static StatementTemplate decode(PayloadReader payload) {
    return new StatementTemplate(
        payload.readString(),
        payload.readList(PayloadReader::readInt),
        Versions.decode(payload),
        Access.valueOf(payload.readString()),
        payload.readBoolean());
  }

  void encode(PayloadWriter payload) {
    payload.writeString(sql).writeShort(parameterTypes.size());
    parameterTypes.forEach(payload::writeInt);
    versions.encode(payload);
    payload.writeString(access.name()).writeBoolean(reusable);
  }
}
