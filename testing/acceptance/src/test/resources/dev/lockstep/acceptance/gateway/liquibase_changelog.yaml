databaseChangeLog:
  - changeSet:
      id: convert
      author: lockstep
      changes:
        - addColumn: {tableName: shipment, columns: [column: {name: priority, type: int}]}
        - addColumn: {tableName: shipment_pair, columns: [column: {name: priority, type: int}]}
        - renameColumn: {tableName: shipment, oldColumnName: amount, newColumnName: mass}
        - modifyDataType: {tableName: shipment, columnName: mass, newDataType: bigint}
        - createIndex: {tableName: shipment, indexName: shipment_mass, columns: [column: {name: mass}]}
        - setColumnRemarks: {tableName: shipment, columnName: mass, remarks: in kg}
