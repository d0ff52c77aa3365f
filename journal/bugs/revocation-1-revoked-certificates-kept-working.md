# revocation-1: Raft and PostgreSQL accepted a revoked certificate

- **Found by** a review of the documents. Fixed in part.
- **Cause:** only full TLS handshakes and Lockstep's own RPCs consulted the revocations. An open or resumed Raft connection did not, and a
  PostgreSQL session, such as a WAL stream, outlasted the rotation of both the certificate and the password.
- **Fix:** the Raft port checks the caller's certificate at each message. Each agent ends the sessions of revoked certificates on its servers,
  after a revocation and every 10 s.
- **Open:** PostgreSQL still accepts a login with a revoked certificate and the current password, for a session of up to 10 s.
  `rotate-password postgres` ends that. PostgreSQL reads only lists that the authority has signed, and the authority's certificate
  lacks the key usage `cRLSign`, which OpenSSL requires for that. A fix must therefore reissue `ca.crt` on every host, and distribute
  signed lists. It was not built.
- **Tests:** in `CredentialsTest`, `raftPortRefusesARevokedCertificateOnAnOpenConnection` and `endsThePostgresSessionsOfARevokedCertificate`;
  `postgresRefusesARevokedCertificate` is expected to fail.
- **Cost:** once a certificate has been revoked, each server gets one more connection every 10 s.
