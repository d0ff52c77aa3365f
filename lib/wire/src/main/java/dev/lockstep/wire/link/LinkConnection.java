package dev.lockstep.wire.link;

import dev.lockstep.wire.MessageReader;
import java.io.OutputStream;
import java.net.Socket;

/** An open connection to a shard agent. {@code socket} is the TCP socket below TLS. */
record LinkConnection(
    long linkId,
    Socket socket,
    MessageReader reader,
    OutputStream output,
    boolean supportsReceipts) {}
