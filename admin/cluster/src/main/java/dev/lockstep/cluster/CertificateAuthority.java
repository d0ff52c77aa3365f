package dev.lockstep.cluster;

import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RevocationList;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Issues the certificates of a cluster into its credentials directory. */
public final class CertificateAuthority {
  private static final X500Name ISSUER = new X500Name("CN=Lockstep cluster authority");
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** A node whose clock is behind must still accept its peers. */
  private static final Duration BACKDATING = Duration.ofDays(365);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;

  public CertificateAuthority(Path credentialsDirectory) {
    this.directory = credentialsDirectory;
  }

  /** Writes {@code ca.crt} and {@code ca.key}. */
  void createRoot() throws IOException, GeneralSecurityException {
    signCertificate(
        "ca",
        addRootExtensions(startCertificate(ISSUER, generateKeys("ca")), KeyUsage.keyCertSign));
  }

  /** Writes a new key and a certificate that names {@code identity} and {@code host}. */
  public void issueCertificate(String identity, String host)
      throws IOException, GeneralSecurityException {
    GeneralName[] names = {
      new GeneralName(GeneralName.dNSName, identity),
      new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host)
    };
    signCertificate(
        identity,
        startCertificate(new X500Name("CN=" + identity), generateKeys(identity))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
  }

  /** Adds the certificate of {@code identity} to {@code revocations}, and issues another. */
  void reissueCertificate(String identity, String host, RevocationList revocations)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve(identity + ".crt");
    for (Path file : List.of(directory.resolve("ca.key"), certificateFile)) {
      if (!Files.isReadable(file)) {
        throw new IllegalArgumentException(
            "cannot read " + file + "; run the command where the cluster was initialized");
      }
    }
    revocations.addSerialNumbers(
        Set.of(RevocationList.getSerialNumber(Credentials.readCertificate(certificateFile))));
    signRevocations(revocations);
    issueCertificate(identity, host);
  }

  /**
   * Stores the signed form of {@code revocations}, if there are any and {@code ca.key} is readable.
   * It includes another certificate for that key, because {@code ca.crt} lacks the usage cRLSign.
   */
  public void signRevocations(RevocationList revocations)
      throws IOException, GeneralSecurityException {
    if (revocations.getSerialNumbers().isEmpty()
        || !Files.isReadable(directory.resolve("ca.key"))) {
      return;
    }
    // Both parts are valid whenever ca.crt is, whatever the local clock. The CRL has no nextUpdate.
    var root = (X509Certificate) Credentials.readCertificate(directory.resolve("ca.crt"));
    Date thisUpdate = root.getNotBefore();
    X509v3CertificateBuilder certificate =
        addRootExtensions(
            new JcaX509v3CertificateBuilder(
                ISSUER,
                new BigInteger(127, RANDOM),
                thisUpdate,
                root.getNotAfter(),
                ISSUER,
                root.getPublicKey()),
            KeyUsage.keyCertSign | KeyUsage.cRLSign);
    X509v2CRLBuilder list = new X509v2CRLBuilder(ISSUER, thisUpdate);
    for (String serialNumber : revocations.getSerialNumbers()) {
      list.addCRLEntry(new BigInteger(serialNumber, 16), thisUpdate, CRLReason.unspecified);
    }
    revocations
        .getSignedRevocations()
        .storePem(
            formatPem("CERTIFICATE", certificate.build(createSigner()).getEncoded())
                + formatPem("X509 CRL", list.build(createSigner()).getEncoded()));
  }

  private static X509v3CertificateBuilder addRootExtensions(
      X509v3CertificateBuilder certificate, int keyUsage) throws IOException {
    return certificate
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
        .addExtension(Extension.keyUsage, true, new KeyUsage(keyUsage));
  }

  private KeyPair generateKeys(String identity) throws IOException, GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    Path file = writePem(identity + ".key", "PRIVATE KEY", keys.getPrivate().getEncoded());
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    return keys;
  }

  private static X509v3CertificateBuilder startCertificate(X500Name subject, KeyPair keys) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        ISSUER,
        new BigInteger(127, RANDOM),
        Date.from(now.minus(BACKDATING)),
        Date.from(now.plus(VALIDITY)),
        subject,
        keys.getPublic());
  }

  private void signCertificate(String identity, X509v3CertificateBuilder certificate)
      throws IOException, GeneralSecurityException {
    writePem(identity + ".crt", "CERTIFICATE", certificate.build(createSigner()).getEncoded());
  }

  private ContentSigner createSigner() throws IOException, GeneralSecurityException {
    PrivateKey issuerKey = Credentials.readPrivateKey(directory.resolve("ca.key"));
    try {
      return new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey);
    } catch (OperatorCreationException failure) {
      throw new GeneralSecurityException(failure);
    }
  }

  private Path writePem(String fileName, String type, byte[] content) throws IOException {
    return Files.writeString(directory.resolve(fileName), formatPem(type, content));
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
