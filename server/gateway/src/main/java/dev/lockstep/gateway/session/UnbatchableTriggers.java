package dev.lockstep.gateway.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.sql.Lexer;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.List;

/**
 * Remembers the kinds of writes that a shard has refused to batch for their triggers, which saves
 * later ones that round trip. An entry expires, because the function can be replaced. Thread-safe.
 */
public final class UnbatchableTriggers {
  private record WriteKind(List<Versions.TableVersion> tables, Access access, String command) {}

  private final Cache<WriteKind, Boolean> refusals =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(Duration.ofSeconds(1)).build();

  public void recordRefusal(StatementTemplate write) {
    refusals.put(getKind(write), true);
  }

  public boolean wasRefused(StatementTemplate write) {
    return refusals.getIfPresent(getKind(write)) != null;
  }

  private static WriteKind getKind(StatementTemplate write) {
    return new WriteKind(
        write.versions().tables(), write.access(), Lexer.readFirstToken(write.sql()).value());
  }
}
