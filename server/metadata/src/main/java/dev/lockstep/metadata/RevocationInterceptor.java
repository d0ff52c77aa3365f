package dev.lockstep.metadata;

import static java.util.Objects.requireNonNull;

import dev.lockstep.rpc.RevocationList;
import java.security.cert.Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Ends a Raft call at its first message after the caller's certificate is revoked. The trust
 * manager sees neither open connections nor resumed TLS sessions.
 */
record RevocationInterceptor(RevocationList revocations) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Certificate certificate = getPeerCertificate(call);
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q message) {
        if (!revocations.isRevoked(certificate)) {
          super.onMessage(message);
        } else if (!refused) {
          refused = true;
          String serialNumber = RevocationList.getSerialNumber(certificate);
          call.close(
              Status.UNAUTHENTICATED.withDescription(
                  "the certificate " + serialNumber + " is revoked"),
              new Metadata());
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }

      @Override
      public void onComplete() {
        // The service releases the state of a stream only if the caller ends or cancels it.
        if (refused) {
          super.onCancel();
        } else {
          super.onComplete();
        }
      }
    };
  }

  private static Certificate getPeerCertificate(ServerCall<?, ?> call) {
    try {
      return requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
          .getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException failure) {
      throw Status.UNAUTHENTICATED.withCause(failure).asRuntimeException();
    }
  }
}
