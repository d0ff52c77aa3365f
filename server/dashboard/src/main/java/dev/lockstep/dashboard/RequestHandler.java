package dev.lockstep.dashboard;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the static assets and the login to anyone, and the API to operators. Thread-safe. */
record RequestHandler(LoginSessions sessions, DashboardApi api) implements HttpHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RequestHandler.class);
  private static final int MAX_LOGIN_BYTES = 4_096;
  private static final String API_ROUTE_PREFIX = "GET /api/";
  private static final Pattern ASSET_ROUTE = Pattern.compile("GET /([a-z-]+\\.(html|css|js|svg))");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private record Response(int statusCode, String contentType, Body body) {
    static Response ofJson(int statusCode, Object value) {
      return new Response(
          statusCode, "application/json", output -> output.write(Json.toBytes(value)));
    }

    static Response ofError(int statusCode, String message) {
      return ofJson(statusCode, Map.of("error", message));
    }
  }

  private interface Body {
    void writeTo(OutputStream output) throws IOException;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      sendResponse(exchange, routeRequest(exchange));
    }
  }

  private Response routeRequest(HttpExchange exchange) throws IOException {
    String route = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    String token = getHeader(exchange, "Authorization").replaceFirst("^Bearer ", "");
    if (route.equals("POST /session")) {
      return openSession(exchange.getRequestBody().readNBytes(MAX_LOGIN_BYTES + 1));
    } else if (route.equals("DELETE /session")) {
      sessions.closeSession(token);
      return Response.ofJson(HTTP_OK, Map.of());
    } else if (!route.startsWith(API_ROUTE_PREFIX)) {
      return readAsset(route.equals("GET /") ? "GET /index.html" : route);
    } else if (!sessions.isOpen(token)) {
      return Response.ofError(HTTP_UNAUTHORIZED, "the request has no valid session token");
    }
    return readResource(route.substring(API_ROUTE_PREFIX.length()));
  }

  private Response openSession(byte[] body) {
    if (body.length > MAX_LOGIN_BYTES) {
      return Response.ofError(
          HTTP_ENTITY_TOO_LARGE, "the login request exceeds " + MAX_LOGIN_BYTES + " bytes");
    }
    JsonNode login;
    try {
      login = Json.MAPPER.readTree(body);
    } catch (IOException _) {
      return Response.ofError(HTTP_BAD_REQUEST, "the login request is not valid JSON");
    }
    return sessions
        .openSession(login.path("user").asText(), login.path("password").asText())
        .map(token -> Response.ofJson(HTTP_OK, Map.of("token", token)))
        .orElseGet(() -> Response.ofError(HTTP_UNAUTHORIZED, "invalid user name or password"));
  }

  private Response readResource(String path) {
    try {
      return Response.ofJson(HTTP_OK, api.getResource(path).join());
    } catch (CompletionException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      String message = String.valueOf(cause.getMessage());
      return switch (cause) {
        case NoSuchElementException _ -> Response.ofError(HTTP_NOT_FOUND, message);
        case MetadataUnavailableException _ ->
            Response.ofError(
                HTTP_UNAVAILABLE,
                "no metadata quorum answers, so the state of unfinished changes is UNKNOWN");
        default -> {
          LOG.warn("dashboard request failed", cause);
          yield Response.ofError(HTTP_INTERNAL_ERROR, message);
        }
      };
    }
  }

  private static Response readAsset(String route) throws IOException {
    Matcher asset = ASSET_ROUTE.matcher(route);
    try (InputStream input =
        asset.matches() ? RequestHandler.class.getResourceAsStream(asset.group(1)) : null) {
      if (input == null) {
        return Response.ofError(HTTP_NOT_FOUND, "no route matches " + route);
      }
      String contentType =
          switch (asset.group(2)) {
            case "js" -> "text/javascript";
            case "svg" -> "image/svg+xml";
            default -> "text/" + asset.group(2);
          };
      byte[] content = input.readAllBytes();
      return new Response(
          HTTP_OK, contentType + "; charset=utf-8", output -> output.write(content));
    }
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", response.contentType());
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    if (response.statusCode() == HTTP_UNAUTHORIZED) {
      headers.set("WWW-Authenticate", "Bearer");
    }
    boolean compressed = getHeader(exchange, "Accept-Encoding").contains("gzip");
    if (compressed) {
      headers.set("Content-Encoding", "gzip");
    }
    exchange.sendResponseHeaders(response.statusCode(), 0);
    try (OutputStream output =
        compressed
            ? new GZIPOutputStream(exchange.getResponseBody())
            : exchange.getResponseBody()) {
      response.body().writeTo(output);
    }
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return Objects.toString(exchange.getRequestHeaders().getFirst(name), "");
  }
}
