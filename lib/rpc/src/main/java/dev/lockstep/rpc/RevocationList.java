package dev.lockstep.rpc;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.core.OptionalField;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The serial numbers of the revoked certificates. Each is stored as the hexadecimal name of an
 * empty file, so the nodes of one host can add to their shared directory concurrently. Thread-safe.
 */
public final class RevocationList {
  /** Adds to the list of a node. {@code signedPem} is a text of {@link SignedRevocations}. */
  public record Request(Set<String> serialNumbers, @OptionalField @Nullable String signedPem) {}

  /** Responds with whether the list changed. */
  public static final RpcMethod<Request, Boolean> REVOKE =
      new RpcMethod<>("RevokeCertificates", Request.class, Boolean.class, Set.of());

  private final Path directory;
  private final SignedRevocations signedRevocations;
  private final Set<String> serialNumbers = ConcurrentHashMap.newKeySet();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  public RevocationList(Path credentialsDirectory) throws IOException {
    directory = credentialsDirectory.resolve("revoked-v1");
    signedRevocations = new SignedRevocations(credentialsDirectory);
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(file -> serialNumbers.add(file.toFile().getName()));
      }
    }
  }

  public static String getSerialNumber(Certificate certificate) {
    return ((X509Certificate) certificate).getSerialNumber().toString(16);
  }

  public Set<String> getSerialNumbers() {
    return Set.copyOf(serialNumbers);
  }

  public boolean isRevoked(Certificate certificate) {
    return serialNumbers.contains(getSerialNumber(certificate));
  }

  /** Runs {@code listener} after each later addition. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public SignedRevocations getSignedRevocations() {
    return signedRevocations;
  }

  /** Returns the request that gives another list all revocations of this one. */
  public Request buildRequest() {
    return new Request(getSerialNumbers(), signedRevocations.readPem());
  }

  /** Durably applies {@code request}, and returns whether any of its serial numbers is new. */
  public boolean applyRequest(Request request) throws IOException {
    if (request.signedPem() != null) {
      signedRevocations.storePem(request.signedPem());
    }
    return addSerialNumbers(request.serialNumbers());
  }

  /** Durably adds {@code additions}, and returns whether any of them is new. */
  public boolean addSerialNumbers(Set<String> additions) throws IOException {
    for (String serialNumber : additions) {
      if (!serialNumber.matches("[0-9a-f]{1,40}")) {
        throw new IllegalArgumentException(
            "serial number " + serialNumber + " is not 1 to 40 hexadecimal digits");
      }
      if (!serialNumbers.contains(serialNumber)) {
        Files.createDirectories(directory);
        DurableFiles.syncPath(Files.write(directory.resolve(serialNumber), new byte[0]));
        DurableFiles.syncPath(directory);
        DurableFiles.syncPath(directory.resolveSibling("."));
      }
    }
    boolean changed = serialNumbers.addAll(additions);
    listeners.forEach(Runnable::run);
    return changed;
  }
}
