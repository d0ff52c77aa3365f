package dev.lockstep.rpc;

import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import java.util.function.Predicate;
import javax.security.auth.x500.X500Principal;

/** Fails the TLS handshake of a peer that is revoked or has an untrusted subject. */
final class PeerChecker extends PKIXCertPathChecker {
  private final RevocationList revocations;
  private final Predicate<X500Principal> isTrusted;

  PeerChecker(RevocationList revocations, Predicate<X500Principal> isTrusted) {
    this.revocations = revocations;
    this.isTrusted = isTrusted;
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolvedExtensions)
      throws CertPathValidatorException {
    X500Principal subject = ((X509Certificate) certificate).getSubjectX500Principal();
    if (revocations.isRevoked(certificate)) {
      throw new CertPathValidatorException(
          "the certificate " + RevocationList.getSerialNumber(certificate) + " is revoked");
    } else if (!isTrusted.test(subject)) {
      throw new CertPathValidatorException(
          "the certificate " + subject.getName() + " may not use this port");
    }
  }
}
