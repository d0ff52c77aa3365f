# revocation-1: Raft and PostgreSQL accepted a revoked certificate

- **Found by** a review of the documents.
- **Cause:** only full TLS handshakes and Lockstep's own RPCs consulted the revocations. An open or resumed Raft connection did not, and a
  PostgreSQL session, such as a WAL stream, outlasted the rotation of both the certificate and the password.
- **Fix:** the Raft port checks the caller's certificate at each message. The command line signs a CRL and sends it with the revocations.
  Each agent makes its servers load it, and ends the sessions of revoked certificates, after a revocation and every 10 s.
- **Failed attempt:** the first fix only ended the sessions, so each login lasted up to 10 s.
- **Wrong guess:** that a CRL requires a new `ca.crt` on every host. OpenSSL does require the key usage `cRLSign`, which `ca.crt` lacks.
  But a second certificate for the same name and key can travel with the CRL, and only PostgreSQL needs it.
- **Limit:** a node keeps one CRL. If `ca.key` is used in two places with different `revoked-v1/`, the sessions of the certificates that the
  newer CRL omits are only ended.
- **Tests:** in `CredentialsTest`, `raftPortRefusesARevokedCertificateOnAnOpenConnection`, `endsThePostgresSessionsOfARevokedCertificate` and
  `postgresRefusesARevokedCertificate`; `HostCredentialsTest.keepsOnlyTheNewestValidSignedRevocations`.
- **Cost:** the file `credentials/revoked-v1.pem`, and an optional field of `RevokeCertificates`. Once a certificate has been revoked, each
  server gets one more connection every 10 s.
