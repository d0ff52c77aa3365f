package dev.lockstep.rpc;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;

/**
 * The TLS identity and passwords of one process, read from the directory {@code credentials} beside
 * the cluster file: {@code ca.crt}, {@code IDENTITY.crt}, {@code IDENTITY.key} (a PKCS #8 EC key)
 * and {@code passwords.json}. A node's certificate names both the node and its host.
 */
public final class Credentials {
  public static final String DIRECTORY_NAME = "credentials";

  /** The identity of the command line. */
  public static final String CLIENT_IDENTITY = "client";

  private final Path directory;
  private final String identity;
  private volatile Passwords passwords;
  private final RevocationList revocations;
  private final KeyManagerFactory keys;
  private final KeyStore trustStore;
  private final TrustManagerFactory trust;
  private final SSLContext sslContext;

  /** Reads the credentials of {@code identity}: a node name or {@link #CLIENT_IDENTITY}. */
  public Credentials(Path clusterFile, String identity) throws IOException {
    this.directory = clusterFile.resolveSibling(DIRECTORY_NAME);
    this.identity = identity;
    revocations = new RevocationList(directory);
    passwords = readPasswords(directory);
    if (passwords.formatVersion() != Passwords.FORMAT_VERSION) {
      throw new IOException(
          "passwords.json in %s has format version %d; expected %d"
              .formatted(directory, passwords.formatVersion(), Passwords.FORMAT_VERSION));
    }
    try {
      keys = KeyManagerFactory.getInstance("SunX509");
      KeyStore keyStore = createKeyStore();
      Certificate[] chain = {readCertificate(getCertificateFile())};
      keyStore.setKeyEntry(identity, readPrivateKey(getPrivateKeyFile()), new char[0], chain);
      keys.init(keyStore, new char[0]);
      trustStore = createKeyStore();
      trustStore.setCertificateEntry("ca", readCertificate(getCaCertificateFile()));
      trust = createTrustFactory(_ -> true);
      sslContext = SSLContext.getInstance("TLS");
      sslContext.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    } catch (GeneralSecurityException failure) {
      throw new IOException("invalid credentials for " + identity + " in " + directory, failure);
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public Passwords getPasswords() {
    return passwords;
  }

  private static Passwords readPasswords(Path directory) throws IOException {
    return Json.fromBytes(Files.readAllBytes(directory.resolve("passwords.json")), Passwords.class);
  }

  /** Durably applies {@code update}, and returns whether this process had another password. */
  public synchronized boolean updatePasswords(UnaryOperator<Passwords> update) throws IOException {
    byte[] content = Json.toBytes(update.apply(readPasswords(directory)));
    // Only its owner can read a temporary file.
    Path temporary = Files.write(Files.createTempFile(directory, ".passwords", ".tmp"), content);
    DurableFiles.syncPath(temporary);
    DurableFiles.moveAtomically(temporary, directory.resolve("passwords.json"));
    Passwords previous = passwords;
    passwords = update.apply(previous);
    return !passwords.equals(previous);
  }

  public RevocationList getRevocations() {
    return revocations;
  }

  /** Returns a context that presents this identity and trusts only the cluster's authority. */
  public SSLContext getSslContext() {
    return sslContext;
  }

  public KeyManager[] getKeyManagers() {
    return keys.getKeyManagers();
  }

  public TrustManager[] getTrustManagers() {
    return trust.getTrustManagers();
  }

  /** Returns a trust manager that accepts only the certificates of {@code identities}. */
  public TrustManager createTrustManager(List<String> identities) {
    List<X500Principal> subjects =
        identities.stream().map(name -> new X500Principal("CN=" + name)).toList();
    try {
      return createTrustFactory(subjects::contains).getTrustManagers()[0];
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("cannot create a trust manager for " + identities, failure);
    }
  }

  private TrustManagerFactory createTrustFactory(Predicate<X500Principal> isTrusted)
      throws GeneralSecurityException {
    PKIXBuilderParameters validation = new PKIXBuilderParameters(trustStore, null);
    // The checker replaces CRL and OCSP lookups, for which the authority has no server.
    validation.setRevocationEnabled(false);
    validation.addCertPathChecker(new PeerChecker(revocations, isTrusted));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(validation));
    return factory;
  }

  public Path getCaCertificateFile() {
    return directory.resolve("ca.crt");
  }

  public Path getCertificateFile() {
    return directory.resolve(identity + ".crt");
  }

  public Path getPrivateKeyFile() {
    return directory.resolve(identity + ".key");
  }

  /** Reads a PEM certificate. */
  public static Certificate readCertificate(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  /** Reads a PEM file that holds a PKCS #8 EC key. */
  public static PrivateKey readPrivateKey(Path file) throws IOException, GeneralSecurityException {
    String base64 = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
    return KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    // The store exists only in memory, and JKS avoids the key derivation of PKCS #12.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
