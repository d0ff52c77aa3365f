package dev.lockstep.wire;

import java.util.List;

/** One column of a RowDescription. */
public record Field(
    String name,
    int tableOid,
    int columnNumber,
    int typeOid,
    int typeLength,
    int typeModifier,
    boolean binary) {
  public static List<Field> decodeRowDescription(Message message) {
    return message
        .openPayload()
        .readList(
            payload ->
                new Field(
                    payload.readString(),
                    payload.readInt(),
                    (short) payload.readUnsignedShort(),
                    payload.readInt(),
                    (short) payload.readUnsignedShort(),
                    payload.readInt(),
                    payload.readUnsignedShort() == 1));
  }

  public static Message encodeRowDescription(List<Field> fields) {
    return Message.encode(
        BackendType.ROW_DESCRIPTION,
        payload -> {
          payload.writeShort(fields.size());
          for (Field field : fields) {
            payload.writeString(field.name).writeInt(field.tableOid).writeShort(field.columnNumber);
            payload
                .writeInt(field.typeOid)
                .writeShort(field.typeLength)
                .writeInt(field.typeModifier);
            payload.writeShort(field.binary ? 1 : 0);
          }
        });
  }

  public Field withBinary(boolean newBinary) {
    return new Field(name, tableOid, columnNumber, typeOid, typeLength, typeModifier, newBinary);
  }

  public Field withOrigin(int newTableOid, int newColumnNumber) {
    return new Field(name, newTableOid, newColumnNumber, typeOid, typeLength, typeModifier, binary);
  }

  public Field withTypeOid(int newTypeOid) {
    return new Field(name, tableOid, columnNumber, newTypeOid, typeLength, typeModifier, binary);
  }
}
