package dev.lockstep.rpc;

import dev.lockstep.common.Json;
import dev.lockstep.common.NodeRole;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;

/**
 * A remote method with request type {@code Q} and response type {@code R}.
 *
 * @param callerRoles the roles that may call it besides the operator, who may call every method
 */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, Set<NodeRole> callerRoles) {
  /** The largest encoded request or response. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  MethodDescriptor<Q, R> toDescriptor() {
    return MethodDescriptor.newBuilder(
            new JsonMarshaller<>(requestType), new JsonMarshaller<>(responseType))
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName("lockstep/" + name)
        .build();
  }

  private record JsonMarshaller<T>(Class<T> type) implements MethodDescriptor.Marshaller<T> {
    @Override
    public InputStream stream(T value) {
      return new ByteArrayInputStream(Json.toBytes(value));
    }

    @Override
    public T parse(InputStream stream) {
      try {
        return Json.fromBytes(stream.readAllBytes(), type);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
