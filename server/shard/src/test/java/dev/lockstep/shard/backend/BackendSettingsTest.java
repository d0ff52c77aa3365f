package dev.lockstep.shard.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackendSettingsTest {
  @Test
  void assignsTheSearchPathOnceAfterAnInvalidation() {
    var settings = new BackendSettings();
    var namespaces = List.of("lockstep_t1");
    String expected = settings.buildUpdateScript(Map.of(), namespaces);
    assertThat(expected).contains("search_path");

    settings.invalidateSearchPath();
    assertThat(settings.buildUpdateScript(Map.of(), namespaces)).isEqualTo(expected);
    assertThat(settings.buildUpdateScript(Map.of(), namespaces)).isEmpty();
  }
}
