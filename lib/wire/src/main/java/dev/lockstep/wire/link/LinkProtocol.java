package dev.lockstep.wire.link;

import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The messages between a gateway and a shard agent. They use PostgreSQL's framing over mutual TLS.
 * The first message selects the kind of link and carries {@link #VERSION}, the shard id and the
 * link id.
 *
 * <p>On a <em>session link</em> the agent answers requests in order, each with PostgreSQL's
 * messages up to ReadyForQuery, or up to a {@link #FAILURE}. After a failure that ends the
 * transaction it executes nothing more on that link. On a <em>write link</em> replies carry request
 * ids and have no order.
 */
public final class LinkProtocol {
  public static final int VERSION = 3;

  /** The oldest version that an agent accepts. It has no snapshot barriers. */
  public static final int OLDEST_VERSION = 2;

  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /** How long a resigned primary refuses the requests on its links, until gateways have left. */
  public static final Duration REFUSAL_PERIOD = Duration.ofSeconds(3);

  /** An agent rolls back a session after this long without a request or a heartbeat. */
  public static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(10);

  /** In ReadyForQuery: the open transaction has written, possibly through a routine in a read. */
  public static final byte STATUS_TRANSACTION_ID_ASSIGNED = 'R';

  public static final byte OPEN_SESSION = 'o';
  public static final byte OPEN_WRITES = 'w';
  public static final byte OPEN_HEARTBEATS = 'h';
  public static final byte OPEN_RECEIPTS = 'q';

  /** Receipt link: a list of {@link ReceiptKey}s, or from the agent the {@link Receipt} of one. */
  public static final byte RECEIPT = 'Q';

  /** Write link: the {@link ReceiptKey#timestamp} of the following requests. No response. */
  public static final byte RECEIPT_TIMESTAMP = 't';

  /** Heartbeat link: the id of a session link that is in use. No response. */
  public static final byte HEARTBEAT = 'H';

  /** Heartbeat link: an empty message that the agent echoes. */
  public static final byte PING = 'g';

  /**
   * From the agent: the reply to the first message, unless that is a {@link #FAILURE}. It carries
   * the number of sessions that the shard can serve at once, and then, unless the agent is of
   * release 0.2.0 or older, that it supports receipts.
   */
  public static final byte LINK_ACCEPTED = 'a';

  /** Cancels the running statement of the session link that has the same link id. */
  public static final byte CANCEL = 'k';

  /** Session link: the settings of the following requests. No response. */
  public static final byte SETTINGS = 'S';

  /**
   * Session link: the client of the following requests and, since version 3, the number of its
   * other sessions. No response.
   */
  public static final byte CLIENT_ID = 'i';

  /** Session link: keeps one PostgreSQL connection until the link closes. No response. */
  public static final byte PIN = 'p';

  /** Session link: revokes {@link #PIN}. An agent of release 0.2.0 closes the link instead. */
  public static final byte UNPIN = 'u';

  /** Session link: template, portal name, row limit, bindings. */
  public static final byte EXECUTE = 'E';

  /** Session link: portal name, row limit. */
  public static final byte FETCH = 'F';

  /** Session link: portal name. */
  public static final byte CLOSE_PORTAL = 'C';

  /** Session link: template. */
  public static final byte DESCRIBE = 'D';

  /** Session link: the template of a COPY statement. PostgreSQL's COPY messages follow. */
  public static final byte COPY = 'Y';

  /**
   * Session link: a {@link TransactionAction}, its argument and, since version 3, the written
   * shards. A {@link ReceiptKey} can follow.
   */
  public static final byte END_TRANSACTION = 'T';

  /** Session link: the global id of a transaction that every shard has committed. No response. */
  public static final byte DELETE_DECISION = 'G';

  /** Session link: whether to wait for a connection. The command tag is empty if there is none. */
  public static final byte RESERVE_CONNECTION = 'R';

  /** Session link: a {@link BarrierRequest}, which also reserves a connection, or its reply. */
  public static final byte BARRIER = 'B';

  /** Session link: the number of statements whose snapshots the barrier covers. No response. */
  public static final byte RELEASE_BARRIER_AFTER = 'n';

  /** Session link: whether the connection stays reserved. No response. */
  public static final byte RELEASE_BARRIER = 'b';

  /**
   * The row limit of an {@link #EXECUTE} that takes the snapshot and leaves the portal suspended.
   */
  public static final int BIND_ONLY = -1;

  /** Write link: slot index, template, settings. No response. */
  public static final byte DEFINE_TEMPLATE = 'P';

  /**
   * Write link: request id, slot index, {@link RowHint} and bindings of a write or a point read.
   */
  public static final byte WRITE = 'W';

  /**
   * Like {@link #WRITE}, from a client that was idle before, so that a delay of a few milliseconds
   * does not reduce its throughput. An agent of release 0.2.0 makes no distinction.
   */
  public static final byte DEFERRABLE_REQUEST = 'd';

  /** From the agent: request id, then framed backend messages or a framed {@link #FAILURE}. */
  public static final byte WRITE_RESULT = 'r';

  /** From the agent: a {@link LinkException}. */
  public static final byte FAILURE = '!';

  public static final int TEMPLATE_SLOT_COUNT = 256;

  /** Among the settings of a batched write, asks the shard to check the table's triggers. */
  public static final String TRIGGER_CHECK_SETTING = "lockstep.check_triggers";

  private LinkProtocol() {}

  public static Map<String, String> decodeSettings(PayloadReader payload) {
    return payload.readList(entry -> Map.entry(entry.readString(), entry.readString())).stream()
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  static void encodeSettings(PayloadWriter payload, Map<String, String> settings) {
    payload.writeShort(settings.size());
    settings.forEach((name, value) -> payload.writeString(name).writeString(value));
  }

  public static BitSet decodeShardIds(PayloadReader payload) {
    return BitSet.valueOf(payload.readBytes(payload.readInt()));
  }
}
