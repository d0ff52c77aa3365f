package dev.lockstep.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinalStateReaderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id": "widen", "tables": ["events"]} | widen
          {"id": "widen", "tables": ["events", "stops", "loads"]} | widen widen#2 widen#3
          """)
  void listsTheIdOfEachTableOfAChange(String change, String expectedIds) throws Exception {
    assertThat(FinalStateReader.listMemberIds(new ObjectMapper().readTree(change)))
        .containsExactly(expectedIds.split(" ", -1));
  }
}
