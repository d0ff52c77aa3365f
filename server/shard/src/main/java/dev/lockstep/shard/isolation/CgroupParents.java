package dev.lockstep.shard.isolation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The cgroups in which this process started.
 *
 * @param freezer the directory in the version 2 hierarchy
 * @param cpu the directory in the hierarchy of the cpu controller, which can be version 1
 */
record CgroupParents(Path freezer, Path cpu) {
  /** Throws if this process cannot create cgroups below its own. */
  static CgroupParents locateParents() throws IOException {
    CgroupParents parents =
        parseParents(
            Files.readAllLines(Path.of("/proc/self/cgroup")),
            Files.readAllLines(Path.of("/proc/self/mountinfo")));
    for (Path directory : parents.listDirectories()) {
      if (!Files.isWritable(directory)) {
        throw new IOException("cgroup " + directory + " is not writable");
      }
    }
    if (parents.isUnified()
        && !List.of(Files.readString(parents.cpu().resolve("cgroup.controllers")).split("\\s"))
            .contains("cpu")) {
      throw new IOException("cgroup " + parents.cpu() + " has no cpu controller");
    }
    return parents;
  }

  /** The arguments are the lines of /proc/self/cgroup and /proc/self/mountinfo. */
  static CgroupParents parseParents(List<String> memberships, List<String> mounts)
      throws IOException {
    Path unified =
        findDirectory(memberships, mounts, "")
            .orElseThrow(() -> new IOException("cgroup version 2 is not mounted"));
    return new CgroupParents(unified, findDirectory(memberships, mounts, "cpu").orElse(unified));
  }

  boolean isUnified() {
    return freezer.equals(cpu);
  }

  List<Path> listDirectories() {
    return Stream.of(freezer, cpu).distinct().toList();
  }

  /** The version 2 hierarchy has the empty {@code controller}. */
  private static Optional<Path> findDirectory(
      List<String> memberships, List<String> mounts, String controller) {
    return memberships.stream()
        .map(line -> line.split(":", 3))
        .filter(fields -> List.of(fields[1].split(",", -1)).contains(controller))
        .flatMap(
            fields -> mounts.stream().flatMap(mount -> resolveCgroup(mount, controller, fields[2])))
        .findFirst();
  }

  private static Stream<Path> resolveCgroup(String mount, String controller, String cgroup) {
    List<String> fields = List.of(mount.split(" ", -1));
    String type = fields.get(fields.indexOf("-") + 1);
    boolean matches =
        controller.isEmpty()
            ? type.equals("cgroup2")
            : type.equals("cgroup") && List.of(fields.getLast().split(",")).contains(controller);
    if (!matches || !Path.of(cgroup).startsWith(fields.get(3))) {
      return Stream.empty();
    }
    return Stream.of(
        Path.of(fields.get(4)).resolve(Path.of(fields.get(3)).relativize(Path.of(cgroup))));
  }
}
