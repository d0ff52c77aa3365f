package dev.lockstep.wire.link;

import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import java.util.List;

/** Converts between the OIDs that clients see, which are those of shard 0, and a shard's. */
public record TypeTranslator(SessionOwner owner, int shardId) {
  private static final int FIRST_USER_OID = 16_384;

  public static boolean isUserDefined(int oid) {
    return Integer.compareUnsigned(oid, FIRST_USER_OID) >= 0;
  }

  public List<Integer> toShardOids(List<Integer> oids) {
    return oids.stream()
        .map(oid -> isUserDefined(oid) ? owner.translateTypeOid(oid, 0, shardId) : oid)
        .toList();
  }

  int toClientOid(int oid) {
    return isUserDefined(oid) ? owner.translateTypeOid(oid, shardId, 0) : oid;
  }

  public BoundStatement translateStatement(BoundStatement statement) {
    return new BoundStatement(translateTemplate(statement.template()), statement.bindings());
  }

  public StatementTemplate translateTemplate(StatementTemplate template) {
    for (int oid : template.parameterTypes()) {
      if (isUserDefined(oid)) {
        return new StatementTemplate(
            template.sql(),
            toShardOids(template.parameterTypes()),
            template.versions(),
            template.access(),
            template.reusable());
      }
    }
    return template;
  }

  /** Translates the messages of one complete result. */
  public List<Message> translateResult(List<Message> messages) {
    RowTranslator rows = null;
    for (Message message : messages) {
      if (message.type() == BackendType.ROW_DESCRIPTION) {
        rows = RowTranslator.forDescription(this, message);
      } else if (rows != null && message.type() == BackendType.DATA_ROW) {
        rows.translateRow(message);
      }
    }
    return messages.stream().map(this::translateMessage).toList();
  }

  /** Translates a shard's row or parameter description, and returns any other message unchanged. */
  Message translateMessage(Message message) {
    if (message.type() == BackendType.PARAMETER_DESCRIPTION) {
      List<Integer> oids = message.openPayload().readList(PayloadReader::readInt);
      return Message.encode(
          message.type(),
          payload -> {
            payload.writeShort(oids.size());
            oids.forEach(oid -> payload.writeInt(toClientOid(oid)));
          });
    } else if (message.type() == BackendType.ROW_DESCRIPTION) {
      List<Field> fields = Field.decodeRowDescription(message);
      if (fields.stream()
          .anyMatch(field -> isUserDefined(field.typeOid()) || hasShardOrigin(field))) {
        return Field.encodeRowDescription(fields.stream().map(this::translateField).toList());
      }
    }
    return message;
  }

  private boolean hasShardOrigin(Field field) {
    return shardId != 0 && isUserDefined(field.tableOid());
  }

  private Field translateField(Field field) {
    return (hasShardOrigin(field) ? owner.translateOrigin(field, shardId) : field)
        .withTypeOid(toClientOid(field.typeOid()));
  }
}
