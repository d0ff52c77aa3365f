package dev.lockstep.client.repository;

import java.io.IOException;
import java.io.OutputStream;

/** Produces the content of an object. */
@FunctionalInterface
public interface ContentWriter {
  void writeContent(OutputStream output) throws IOException, InterruptedException;
}
