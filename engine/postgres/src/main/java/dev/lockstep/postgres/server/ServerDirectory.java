package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The private directory of one server, and the execution of PostgreSQL programs as its owner.
 *
 * <p>PostgreSQL refuses to run as root, so under root the owner is {@code postgres} or {@code
 * nobody}. If that user cannot traverse an ancestor directory, the programs inherit a descriptor of
 * this directory and address it through /proc, so no permission outside it changes.
 */
final class ServerDirectory {
  private static final Path INHERITED_DESCRIPTOR = Path.of("/proc/self/fd/9");
  private static final int UNPRIVILEGED_GROUP_ID = 65534;

  record ProgramResult(int exitCode, String output) {}

  private final Path root;
  private final @Nullable UserPrincipal unprivilegedOwner;
  private final boolean inheritsDescriptor;
  private PostgresInstallation installation;

  /** The content of PG_VERSION for which {@code installation} was selected. */
  private String selectedVersion = "";

  ServerDirectory(PostgresInstallation installation, Path directory) throws IOException {
    this.installation = installation;
    this.root = Files.createDirectories(directory).toRealPath();
    boolean isRoot = Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
    this.unprivilegedOwner = isRoot ? findUnprivilegedUser(root) : null;
    this.inheritsDescriptor = isRoot && !areAncestorsTraversable(root);
    restrictAccess(root, "rwx------");
  }

  /**
   * Returns the programs of the major version that the data has, which a clone can change. Those of
   * another version would misread the control file and the WAL as corrupt.
   */
  synchronized PostgresInstallation selectInstallation() throws IOException {
    Path versionFile = resolvePath(PostgresServer.VERSION_FILE);
    String version =
        Files.exists(versionFile) ? Files.readString(versionFile, ISO_8859_1).strip() : "";
    if (!version.equals(selectedVersion) && version.matches("\\d{1,3}")) {
      installation =
          installation.selectMajorVersion(
              Integer.parseInt(version), resolvePath(PostgresServer.DATA));
      selectedVersion = version;
    }
    return installation;
  }

  /** Returns the path by which this process addresses {@code name}. */
  Path resolvePath(String name) {
    return root.resolve(name);
  }

  /** Returns the path by which PostgreSQL programs address {@code name}. */
  String resolveProgramPath(String name) {
    return (inheritsDescriptor ? INHERITED_DESCRIPTOR : root).resolve(name).toString();
  }

  /** Atomically and durably replaces a file that only the owner may read. */
  void writeFile(String name, String content) throws IOException {
    Path target = resolvePath(name);
    if (Files.exists(target) && Files.readString(target).equals(content)) {
      return;
    }
    Path temporary = resolvePath(name + ".tmp");
    Files.writeString(temporary, content);
    restrictAccess(temporary, "rw-------");
    DurableFiles.syncPath(temporary);
    renamePath(name + ".tmp", name);
  }

  /** Creates the private directory {@code name}, with the same owner. */
  ServerDirectory openSubdirectory(String name) throws IOException {
    return new ServerDirectory(installation, resolvePath(name));
  }

  /** Creates an empty file that only the owner may read. */
  Path createFile(String name) throws IOException {
    Path file = Files.createFile(resolvePath(name));
    restrictAccess(file, "rw-------");
    return file;
  }

  /** Atomically and durably renames a file or directory. */
  void renamePath(String sourceName, String targetName) throws IOException {
    DurableFiles.moveAtomically(resolvePath(sourceName), resolvePath(targetName));
  }

  /** Durably deletes a file if it exists. */
  void deleteFile(String name) throws IOException {
    if (Files.deleteIfExists(resolvePath(name))) {
      DurableFiles.syncPath(resolvePath(name).resolveSibling("."));
    }
  }

  /** Copies a directory with its owner and permissions, without flushing it. */
  void copyRecursively(String sourceName, String targetName) throws IOException {
    Path source = resolvePath(sourceName);
    try (Stream<Path> paths = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path,
            resolvePath(targetName).resolve(source.relativize(path)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  void deleteChildren(String name) throws IOException {
    try (Stream<Path> children = Files.list(resolvePath(name))) {
      for (Path child : children.toList()) {
        deleteRecursively(name + "/" + child.getFileName());
      }
    }
  }

  void deleteRecursively(String name) throws IOException {
    if (!Files.exists(resolvePath(name), LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(resolvePath(name))) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Returns a builder for a PostgreSQL program, with standard error merged into its output. */
  ProcessBuilder buildProcess(String program, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (inheritsDescriptor) {
      command.addAll(List.of("sh", "-c", "exec \"$@\" 9<\"$0\"", root.toString()));
    }
    if (unprivilegedOwner != null) {
      command.addAll(
          List.of(
              "setpriv",
              "--reuid=" + unprivilegedOwner.getName(),
              "--regid=" + UNPRIVILEGED_GROUP_ID,
              "--clear-groups"));
    }
    command.add(selectInstallation().binDirectory().resolve(program).toString());
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(new File("/")).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("HOME", resolveProgramPath(""));
    return builder;
  }

  /** Runs a program that must succeed and returns its output. */
  String runProgram(String program, List<String> arguments, String input) throws IOException {
    ProgramResult result = captureProgram(program, arguments, input);
    if (result.exitCode() != 0) {
      throw new IOException(
          "%s exited with code %d in %s: %s"
              .formatted(program, result.exitCode(), root, result.output()));
    }
    return result.output();
  }

  /** Runs a program to completion. An interrupt kills the program. */
  ProgramResult captureProgram(String program, List<String> arguments, String input)
      throws IOException {
    Process process = buildProcess(program, arguments).start();
    var output = new FutureTask<>(process.getInputStream()::readAllBytes);
    Thread.ofPlatform().daemon().name(program + "-output").start(output);
    try {
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(UTF_8));
      }
      int exitCode = process.waitFor();
      return new ProgramResult(exitCode, new String(output.get(), UTF_8).strip());
    } catch (ExecutionException failure) {
      throw new IOException("cannot read the output of " + program, failure);
    } catch (InterruptedException interrupt) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(program + " was interrupted in " + root);
    }
  }

  private void restrictAccess(Path path, String permissions) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
    if (unprivilegedOwner != null) {
      Files.setOwner(path, unprivilegedOwner);
    }
  }

  private static UserPrincipal findUnprivilegedUser(Path path) throws IOException {
    UserPrincipalLookupService users = path.getFileSystem().getUserPrincipalLookupService();
    try {
      return users.lookupPrincipalByName("postgres");
    } catch (UserPrincipalNotFoundException missing) {
      return users.lookupPrincipalByName("nobody");
    }
  }

  private static boolean areAncestorsTraversable(Path path) throws IOException {
    for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
      if (!Files.getPosixFilePermissions(parent).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        return false;
      }
    }
    return true;
  }
}
