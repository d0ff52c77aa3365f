# The start of the command line

`lockstep status` took about as long with 17 partitions as with 2,000, while the same answer through SQL
or the dashboard took 50 ms. The time was the JVM's start. The guess was class loading, but an AOT cache
alone removed only a third. A log of class initialization times showed the rest:

- picocli built the models of all commands by reflection, 0.5 s of the remaining 1.8.
- The process ended over 0.3 s after its last output. An exiting JVM waits that long for threads in native
  code, and gRPC's shared event loop was in `epoll_wait`.

Five alternating runs of `status` at a load average of 48 on 32 cores; each row adds to the one above.

| Variant | Median, s | Range, s | CPU, s |
|---|--:|--:|--:|
| Before | 3.21 | 2.54-3.63 | 3.32 |
| Only the named command is registered | 2.50 | 2.43-3.08 | 2.88 |
| The client stops its own event loops | 2.62 | 1.99-3.26 | 3.01 |
| AOT cache | 2.13 | 1.56-2.46 | 2.13 |

The third row's gain shows only in its fastest runs. A dynamic CDS archive was about as fast as the AOT
cache (1.9-2.3 s against 1.9-2.0 s, without the other changes), but the JVM writes it when the user's
command exits, which took 2 s more.

A cache cannot ship in the archive, because it is valid for one JDK build. Training needs a cluster to
reach gRPC and TLS, so the first change command trains on `history` in the background. What remains is
spread over Jackson, Netty and the TLS handshake, all in the interpreter.
