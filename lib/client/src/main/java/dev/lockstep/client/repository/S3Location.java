package dev.lockstep.client.repository;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@code s3://BUCKET/PREFIX?region=REGION&endpoint=URL}. The metadata stores that URL, so
 * its syntax has no room for credentials.
 *
 * @param prefix empty, or ends with a slash
 * @param endpoint null for Amazon S3
 */
record S3Location(String bucket, String prefix, String region, @Nullable URI endpoint) {
  private static final String DEFAULT_REGION = "us-east-1";
  private static final Pattern URL =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{2,62})((?:/\\w[\\w.-]*)*)/?(?:\\?(.*))?");
  private static final Pattern PARAMETER =
      Pattern.compile(
          "region=([a-z0-9-]+)|endpoint=(https?://(?:[a-zA-Z0-9.-]+|\\[[0-9a-f:]+])(?::\\d{1,5})?)/?");

  static boolean isUrl(String location) {
    return location.contains("://");
  }

  static S3Location parse(String location) {
    Matcher url = URL.matcher(location);
    if (!url.matches()) {
      throw createSyntaxError();
    }
    String region = DEFAULT_REGION;
    URI endpoint = null;
    for (String text : url.group(3) == null ? new String[0] : url.group(3).split("&", -1)) {
      Matcher parameter = PARAMETER.matcher(text);
      if (!parameter.matches()) {
        throw createSyntaxError();
      } else if (parameter.group(1) != null) {
        region = parameter.group(1);
      } else {
        endpoint = URI.create(parameter.group(2));
      }
    }
    return new S3Location(url.group(1), (url.group(2) + "/").substring(1), region, endpoint);
  }

  /** Does not repeat the location, which may contain a secret. */
  private static IllegalArgumentException createSyntaxError() {
    return new IllegalArgumentException(
        "the location must be a directory or s3://BUCKET/PREFIX?region=REGION&endpoint=URL, without"
            + " credentials; the prefix and both parameters are optional");
  }
}
