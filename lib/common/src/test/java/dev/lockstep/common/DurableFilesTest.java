package dev.lockstep.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void onlyContentOfTheSameSizeIsWrittenInPlace(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("position");
    DurableFiles.overwriteSector(file, "first".getBytes(UTF_8));
    Path link = Files.createLink(directory.resolve("link"), file);

    DurableFiles.overwriteSector(file, "again".getBytes(UTF_8));
    DurableFiles.overwriteSector(file, "end".getBytes(UTF_8));

    assertThat(link).hasContent("again");
    assertThat(file).hasContent("end");
  }
}
