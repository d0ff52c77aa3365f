package dev.lockstep.cluster;

import dev.lockstep.common.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A host as an operator names it: {@code HOST} or {@code HOST@ZONE}. */
public record ZonedHost(String host, @Nullable String zone) {
  private static final Pattern SYNTAX = Pattern.compile("([^@\\s]+)(?:@([\\w.-]{1,63}))?");

  public static ZonedHost parse(String text) {
    Matcher match = SYNTAX.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "'%s' is neither HOST nor HOST@ZONE; a zone has 1 to 63 letters, digits, '.', '_' and '-'"
              .formatted(text));
    }
    return new ZonedHost(match.group(1), match.group(2));
  }

  public static List<ZonedHost> parseAll(List<String> texts) {
    return texts.stream().map(ZonedHost::parse).toList();
  }

  public static ZonedHost ofNode(NodeConfig node) {
    return new ZonedHost(node.host(), node.zone());
  }

  /** Returns the zone, or else the host: what must differ between the copies of a shard. */
  String getFailureDomain() {
    return Objects.requireNonNullElse(zone, host);
  }

  /**
   * Takes a missing zone from {@code known}, and throws if they disagree. The loopback host is
   * exempt, because its zones are only labels of its nodes.
   */
  public ZonedHost resolveZone(Collection<ZonedHost> known) {
    ZonedHost other =
        known.stream()
            .filter(candidate -> candidate.host.equals(host) && candidate.zone != null)
            .findFirst()
            .orElse(null);
    if (other == null || (zone != null && host.equals(ClusterLayout.LOOPBACK))) {
      return this;
    } else if (zone != null && !zone.equals(other.zone)) {
      throw new IllegalArgumentException(
          "host %s cannot be in both %s and %s".formatted(host, other.zone, zone));
    }
    return other;
  }

  /** Throws if only some of {@code hosts} have a zone. */
  public static void checkZonesComplete(Collection<ZonedHost> hosts) {
    if (hosts.stream().anyMatch(entry -> entry.zone != null)) {
      for (ZonedHost entry : hosts) {
        if (entry.zone == null) {
          throw new IllegalArgumentException(
              "host %s requires a zone, because other hosts have one: write %s@ZONE"
                  .formatted(entry.host, entry.host));
        }
      }
    }
  }

  /** Orders {@code hosts} so that the zones alternate; those of one zone keep their order. */
  static List<ZonedHost> interleaveZones(List<ZonedHost> hosts) {
    Map<String, Integer> counts = new HashMap<>();
    List<Integer> ranks = new ArrayList<>();
    hosts.forEach(entry -> ranks.add(counts.merge(String.valueOf(entry.zone), 1, Integer::sum)));
    return IntStream.range(0, hosts.size())
        .boxed()
        .sorted(Comparator.comparing(ranks::get))
        .map(hosts::get)
        .toList();
  }

  /** Selects {@code count} evenly spaced hosts, from each zone in turn. */
  public static List<ZonedHost> selectSpread(List<ZonedHost> hosts, int count) {
    List<List<ZonedHost>> zones =
        List.copyOf(
            hosts.stream()
                .collect(
                    Collectors.groupingBy(
                        entry -> String.valueOf(entry.zone),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    int roundCount = Math.ceilDiv(count, zones.size());
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              List<ZonedHost> zone = zones.get(index % zones.size());
              return zone.get(index / zones.size() * zone.size() / roundCount);
            })
        .toList();
  }

  @Override
  public String toString() {
    return zone == null ? host : host + "@" + zone;
  }
}
