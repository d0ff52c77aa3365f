package dev.lockstep.wire.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.wire.ScramKeys;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a prepared transaction. Any client can read it in pg_prepared_xacts, so it contains
 * only the hash of the token that is required to record the commit decision.
 *
 * @param decisionShardId the shard that stores the decision
 * @param tokenHash the SHA-256 of the commit token, in hexadecimal
 */
public record GlobalTransactionId(int decisionShardId, String tokenHash) {
  /** Includes the format version. */
  private static final String PREFIX = "lockstep:1:";

  private static final Pattern FORMAT = Pattern.compile(PREFIX + "(\\d{1,9}):([0-9a-f]{64})");

  public static GlobalTransactionId fromToken(int decisionShardId, String commitToken) {
    return new GlobalTransactionId(
        decisionShardId,
        HexFormat.of().formatHex(ScramKeys.computeSha256(commitToken.getBytes(UTF_8))));
  }

  public static Optional<GlobalTransactionId> parse(String text) {
    Matcher fields = FORMAT.matcher(text);
    return fields.matches()
        ? Optional.of(new GlobalTransactionId(Integer.parseInt(fields.group(1)), fields.group(2)))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return PREFIX + decisionShardId + ":" + tokenHash;
  }
}
