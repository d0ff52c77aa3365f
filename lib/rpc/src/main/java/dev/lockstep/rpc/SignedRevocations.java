package dev.lockstep.rpc;

import dev.lockstep.common.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revocations in the only form that PostgreSQL reads: a PEM text with a certificate of the
 * authority that may sign CRLs, followed by its CRL.
 */
public record SignedRevocations(Path credentialsDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(SignedRevocations.class);
  private static final String FILE_NAME = "revoked-v1.pem";

  /**
   * Returns the stored text, or "". An invalid file is ignored, because PostgreSQL would refuse
   * every certificate with it.
   */
  public String readPem() {
    Path file = credentialsDirectory.resolve(FILE_NAME);
    try {
      String pem = Files.exists(file) ? Files.readString(file) : "";
      var _ = parseSerialNumbers(pem);
      return pem;
    } catch (IOException | GeneralSecurityException failure) {
      LOG.warn("ignoring {}; run cluster rotate-certificate: {}", file, failure.toString());
      return "";
    }
  }

  /** Durably stores {@code pem} if it revokes a certificate that the stored text does not. */
  public void storePem(String pem) throws IOException {
    try {
      if (parseSerialNumbers(readPem()).containsAll(parseSerialNumbers(pem))) {
        return;
      }
    } catch (GeneralSecurityException failure) {
      throw new IOException("the CRL is not valid for ca.crt in " + credentialsDirectory, failure);
    }
    // The nodes of one host share the directory.
    Path temporary =
        Files.writeString(Files.createTempFile(credentialsDirectory, ".revoked", ".tmp"), pem);
    DurableFiles.syncPath(temporary);
    DurableFiles.moveAtomically(temporary, credentialsDirectory.resolve(FILE_NAME));
  }

  /** Throws unless the key of {@code ca.crt} has signed both parts of {@code pem}. */
  private Set<BigInteger> parseSerialNumbers(String pem)
      throws IOException, GeneralSecurityException {
    if (pem.isEmpty()) {
      return Set.of();
    }
    PublicKey authorityKey =
        Credentials.readCertificate(credentialsDirectory.resolve("ca.crt")).getPublicKey();
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    InputStream input = new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8));
    factory.generateCertificate(input).verify(authorityKey);
    X509CRL list = (X509CRL) factory.generateCRL(input);
    list.verify(authorityKey);
    return Objects.requireNonNullElse(list.getRevokedCertificates(), Set.<X509CRLEntry>of())
        .stream()
        .map(X509CRLEntry::getSerialNumber)
        .collect(Collectors.toSet());
  }
}
