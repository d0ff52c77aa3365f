package dev.lockstep.dashboard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import dev.lockstep.dashboard.WriteSampler.Sample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gateway's write samples: one per second for an hour, then one per minute for 14 days. A file
 * keeps them across restarts; its loss only leaves a gap in the charts. One thread loads and adds
 * samples, and any thread may read them.
 */
final class WriteHistory {
  static final long MAX_FINE_AGE_SECONDS = Duration.ofHours(1).toSeconds();
  static final long COARSE_SAMPLE_SECONDS = 60;

  private static final Logger LOG = LoggerFactory.getLogger(WriteHistory.class);
  private static final long MAX_AGE_SECONDS = Duration.ofDays(14).toSeconds();
  private static final long COMPACTION_INTERVAL_SECONDS = Duration.ofMinutes(30).toSeconds();

  private final Path file;
  private final NavigableMap<Long, Sample> samples = new TreeMap<>();
  private long nextCompactionSecond = Long.MIN_VALUE;
  private boolean hasWriteFailed;

  /** Selects the samples that end after {@code startSecond} and not after {@code endSecond}. */
  record Interval(long startSecond, long endSecond) {}

  WriteHistory(Path dataDirectory) {
    file = dataDirectory.resolve("write-history-v1.jsonl");
  }

  void loadSamples() {
    try {
      if (Files.exists(file)) {
        // The content is ASCII, and this charset accepts the bytes of a damaged line.
        Files.readAllLines(file, ISO_8859_1).forEach(this::loadLine);
      }
    } catch (IOException failure) {
      LOG.warn("cannot read {}: {}", file, failure.toString());
    }
  }

  private void loadLine(String line) {
    try {
      putSample(Json.fromText(line, Sample.class));
    } catch (UncheckedIOException _) {
      LOG.debug("skipping a line of {} that a crash has left incomplete", file);
    }
  }

  void addSample(Sample sample) {
    putSample(sample);
    try {
      if (sample.epochSecond() >= nextCompactionSecond) {
        nextCompactionSecond = sample.epochSecond() + COMPACTION_INTERVAL_SECONDS;
        DurableFiles.writeAtomically(file, formatLines(compactSamples(sample.epochSecond())));
      } else {
        Files.write(file, formatLines(List.of(sample)), CREATE, APPEND);
      }
      hasWriteFailed = false;
    } catch (IOException failure) {
      if (!hasWriteFailed) {
        LOG.warn("cannot write {}: {}", file, failure.toString());
      }
      hasWriteFailed = true;
    }
  }

  synchronized List<Sample> listSamples(Interval interval) {
    return List.copyOf(
        samples.subMap(interval.startSecond(), false, interval.endSecond(), true).values());
  }

  Sample sumSamples(Interval interval) {
    return Sample.sumConsecutive(interval.endSecond(), listSamples(interval));
  }

  private synchronized void putSample(Sample sample) {
    samples.merge(
        sample.epochSecond(),
        sample,
        (first, second) -> Sample.sumConsecutive(sample.epochSecond(), List.of(first, second)));
  }

  /** Returns all remaining samples. */
  private synchronized List<Sample> compactSamples(long nowSecond) {
    samples.headMap(nowSecond - MAX_AGE_SECONDS).clear();
    long lastCoarseSecond =
        roundUpToMinute(nowSecond - MAX_FINE_AGE_SECONDS) - COARSE_SAMPLE_SECONDS;
    NavigableMap<Long, Sample> coarse = samples.headMap(lastCoarseSecond, true);
    var samplesByMinute =
        coarse.values().stream()
            .collect(Collectors.groupingBy(sample -> roundUpToMinute(sample.epochSecond())));
    coarse.clear();
    samplesByMinute.forEach((second, group) -> putSample(Sample.sumConsecutive(second, group)));
    return List.copyOf(samples.values());
  }

  private static long roundUpToMinute(long epochSecond) {
    return Math.ceilDiv(epochSecond, COARSE_SAMPLE_SECONDS) * COARSE_SAMPLE_SECONDS;
  }

  private static byte[] formatLines(List<Sample> lines) {
    return lines.stream()
        .map(sample -> Json.toText(sample) + "\n")
        .collect(Collectors.joining())
        .getBytes(ISO_8859_1);
  }
}
