package dev.lockstep.sql;

import static dev.lockstep.sql.Analyzer.analyzeStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalyzerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          /* comment */ ;                                   | Empty
          (SELECT 1);                                       | Query
          START TRANSACTION READ ONLY, NOT DEFERRABLE       | Begin
          END WORK AND NO CHAIN                             | Commit
          ABORT                                             | Rollback
          ROLLBACK TRANSACTION TO SAVEPOINT s               | RollbackToSavepoint
          RELEASE savepoint                                 | ReleaseSavepoint
          SET CONSTRAINTS ALL DEFERRED                      | SetTransaction
          CREATE TABLE t (partition int)                    | Utility
          create table "T" (d date) partition by range (d)  | CreatePartitionedTable
          CREATE UNIQUE INDEX CONCURRENTLY ON ONLY t (a)    | CreateIndex
          DROP INDEX CONCURRENTLY IF EXISTS a, public.b     | DropIndex
          TRUNCATE TABLE a, ONLY b RESTART IDENTITY CASCADE | Truncate
          COPY (SELECT 1) TO STDOUT                         | CopyTo
          """)
  void classifiesStatement(String sql, String expectedType) {
    assertThat(analyzeStatement(sql).getClass().getSimpleName()).isEqualTo(expectedType);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1; SELECT 2                            | 42601
          SELECT (1]                                    | 42601
          BEGIN ISOLATION LEVEL none                    | 42601
          CREATE TABLE t (a int) PARTITION BY HASH (a,b)| 0A000
          CREATE TABLE p PARTITION OF t DEFAULT         | 0A000
          COPY t FROM 'rows.csv'                        | 0A000
          COMMIT PREPARED 'x'                           | 0A000
          """)
  void rejectsStatement(String sql, String expectedState) {
    assertThatThrownBy(() -> analyzeStatement(sql))
        .hasFieldOrPropertyWithValue("sqlState", expectedState);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SET TIME ZONE -7                                     | timezone                      | -7
          SET SESSION DateStyle TO ISO, 'DMY'                  | datestyle                     | iso, DMY
          SET search_path = '$user', public                    | search_path                   | "$user", public
          SET LOCAL app.user = DEFAULT                         | app.user                      |
          SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY | default_transaction_read_only | on
          """)
  void normalizesSetting(String sql, String expectedName, String expectedValue) {
    assertThat(((Statement.SetSetting) analyzeStatement(sql)).assignments())
        .containsExactly(new Statement.Assignment(expectedName, expectedValue));
  }

  @Test
  void normalizesLegacyCopyOptions() {
    var copy =
        (Statement.CopyFrom)
            analyzeStatement("COPY t (a, \"B\") FROM STDIN WITH DELIMITER AS E'\\t' CSV HEADER");
    assertThat(copy.columns()).containsExactly("a", "B");
    assertThat(copy.options().values())
        .isEqualTo(Map.of("delimiter", "\t", "format", "csv", "header", "true"));
  }

  @Test
  void limitsNestingDepth() {
    assertThatThrownBy(() -> analyzeStatement("SELECT " + "(".repeat(100_000)))
        .hasFieldOrPropertyWithValue("sqlState", "54001");
  }
}
