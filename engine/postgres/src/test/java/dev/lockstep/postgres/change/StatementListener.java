package dev.lockstep.postgres.change;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs before a connection executes a script, on the same thread. */
@FunctionalInterface
interface StatementListener {
  void handleScript(String script) throws SQLException;

  /** {@code statement} can run other scripts first, in the same transaction. */
  default void handleScript(Statement statement, String script) throws SQLException {
    handleScript(script);
  }

  /** Wraps a {@link Connection} or a {@link Statement}. Prepared statements are not reported. */
  @SuppressWarnings("ReferenceEquality") // A call of proxy.equals would recurse.
  default <T> T createProxy(Class<T> type, T delegate) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return proxy == arguments[0];
              }
              if (method.getName().equals("execute")) {
                handleScript((Statement) delegate, (String) arguments[0]);
              }
              try {
                Object result = method.invoke(delegate, arguments);
                return method.getName().equals("createStatement")
                    ? createProxy(Statement.class, (Statement) result)
                    : result;
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            }));
  }
}
