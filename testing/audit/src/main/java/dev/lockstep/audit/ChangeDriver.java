package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.ChangeRequest;
import dev.lockstep.audit.History.Completion;
import dev.lockstep.audit.History.Invocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Runs consecutive changes of one table. Each redefines the column {@code marker} as its number.
 */
final class ChangeDriver {
  private enum Method {
    COPY("--strategy copy --relocate never"),
    IN_PLACE("--strategy in-place --relocate never"),
    RELOCATED_COPY("--strategy copy --relocate always"),
    RELOCATED_IN_PLACE("--strategy in-place --relocate always"),
    MOVE(""),
    ADOPTED_IN_PLACE("--strategy in-place --gateway-clients-only");

    final String options;

    Method(String options) {
      this.options = options;
    }
  }

  private enum Scenario {
    PLAIN,
    COMPETING,
    INVALID,
    CANCEL,
    CANCEL_AT_CUTOVER,
    RECOVERY_ABORT
  }

  private final Cluster cluster;
  private final String table;
  private final Random random = new Random();
  private final List<Method> methods;
  private int lastNumber;
  private int changeCount;

  /** An {@code adopted} table cannot move. */
  ChangeDriver(Cluster cluster, String table, boolean adopted) {
    this.methods =
        adopted
            ? List.of(Method.COPY, Method.ADOPTED_IN_PLACE)
            : List.of(
                Method.COPY,
                Method.IN_PLACE,
                Method.RELOCATED_COPY,
                Method.RELOCATED_IN_PLACE,
                Method.MOVE);
    this.cluster = cluster;
    this.table = table;
  }

  /** Uses the methods in turn, each with a random scenario. */
  void runNextChange() throws IOException, InterruptedException {
    changeCount++;
    Method method = methods.get(changeCount % methods.size());
    Scenario scenario = Scenario.values()[random.nextInt(Scenario.values().length)];
    boolean plain =
        random.nextInt(3) == 0 || (method == Method.MOVE && scenario == Scenario.INVALID);
    runChange(method, plain ? Scenario.PLAIN : scenario);
  }

  /** Runs a change that must commit, after the faults have ended. */
  void runLastChange() throws IOException, InterruptedException {
    String command = "alter --id " + table + "-last -c";
    Invocation invocation = cluster.runCommand(command, "CREATE INDEX ON " + table + " (id)");
    cluster
        .history()
        .completions()
        .add(
            new Completion(
                command,
                invocation.exitCode() == 0,
                invocation.output() + invocation.errorOutput()));
  }

  private void runChange(Method method, Scenario scenario)
      throws IOException, InterruptedException {
    ChangeReply reply = submitChange(method, scenario);
    String id = reply.id();
    if (reply.state().equals("RUNNING")) {
      Thread.sleep(random.nextInt(3000));
      if (scenario == Scenario.COMPETING) {
        ChangeReply competitor = submitChange(Method.COPY, Scenario.CANCEL);
        if (!competitor.state().equals("REFUSED")) {
          sendControl("cancel", competitor.id());
          waitForOutcome(competitor);
        }
      }
      if (scenario != Scenario.CANCEL) {
        sendControl("cutover", id);
      }
      if (scenario != Scenario.COMPETING) {
        sendControl("cancel", id);
      }
    }
    waitForOutcome(reply);
  }

  /** Repeats the request under its id while the reply is UNKNOWN. */
  private ChangeReply submitChange(Method method, Scenario scenario)
      throws IOException, InterruptedException {
    int number = ++lastNumber;
    String id = table + "-" + number;
    cluster
        .history()
        .requests()
        .add(
            new ChangeRequest(
                id, table, method == Method.MOVE ? -1 : number, method + " " + scenario));
    String options =
        "--json --quorum-timeout 5s --id %s %s %s"
            .formatted(
                id,
                method.options,
                switch (scenario) {
                  case PLAIN, INVALID ->
                      random.nextInt(3) == 0 ? "--max-rows-per-second 20000" : "";
                  case COMPETING, CANCEL_AT_CUTOVER -> "--detach --postpone";
                  case CANCEL -> "--detach --max-rows-per-second 5000";
                  case RECOVERY_ABORT -> "--recovery abort";
                });
    String command = "alter " + options + " -c";
    String lastArgument = formatStatements(method, scenario, number);
    if (method == Method.MOVE) {
      JsonNode shards = cluster.readStatus().path("shards");
      List<String> suffixes = List.of("_0", "_2", table.endsWith("_range") ? "_1_0" : "_1");
      command =
          "move " + options + " --to " + shards.path(random.nextInt(shards.size())).path("id");
      lastArgument = table + suffixes.get(random.nextInt(suffixes.size()));
    }
    ChangeReply reply;
    do {
      reply = recordReply(id, cluster.runCommand(command, lastArgument));
    } while (reply.state().equals("UNKNOWN"));
    return reply;
  }

  private String formatStatements(Method method, Scenario scenario, int number) {
    List<String> actions =
        new ArrayList<>(
            List.of("DROP COLUMN marker", "ADD COLUMN marker int NOT NULL DEFAULT " + number));
    if (method == Method.COPY || method == Method.RELOCATED_COPY) {
      actions.add("ALTER COLUMN token_count TYPE " + (random.nextBoolean() ? "int" : "bigint"));
    }
    if (scenario == Scenario.INVALID) {
      actions.add("ADD CHECK (name <> '" + Tables.SENTINEL_NAME + "')");
    } else if (random.nextBoolean()) {
      actions.add("ADD CONSTRAINT marker_%1$d CHECK (marker = %1$d)".formatted(number));
    }
    return "ALTER TABLE %1$s %2$s; CREATE INDEX %1$s_marker_%3$d ON %1$s (marker)"
        .formatted(table, String.join(", ", actions), number);
  }

  private void sendControl(String control, String id) throws IOException, InterruptedException {
    Invocation invocation;
    do {
      invocation = cluster.runCommand(control + " --json " + id);
    } while (invocation.exitCode() == 3);
    if (!invocation.output().isBlank()) {
      var _ = recordReply(id, invocation);
    }
  }

  private void waitForOutcome(ChangeReply firstReply) throws IOException, InterruptedException {
    ChangeReply reply = firstReply;
    while (reply.state().matches("RUNNING|UNKNOWN")) {
      reply =
          recordReply(
              reply.id(), cluster.runCommand("wait --json --quorum-timeout 5s " + reply.id()));
    }
  }

  private ChangeReply recordReply(String id, Invocation invocation) throws IOException {
    JsonNode status = Cluster.parseOutput(invocation);
    if (!status.has("state") && invocation.exitCode() != 2) {
      throw new IOException("the command timed out or reported no state: " + invocation);
    }
    ChangeReply reply =
        new ChangeReply(
            id,
            table,
            invocation.startMicros(),
            invocation.endMicros(),
            status.path("state").asText("REFUSED"),
            status.path("phase").asText(),
            status.has("state") ? status.path("reason").asText("") : invocation.errorOutput());
    cluster.history().replies().add(reply);
    return reply;
  }
}
