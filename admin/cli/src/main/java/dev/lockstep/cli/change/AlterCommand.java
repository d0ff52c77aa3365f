package dev.lockstep.cli.change;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangePreview;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.DryRunClient;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.StatementSplitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code alter} command. */
@Command(
    name = "alter",
    description = {
      "Runs DDL statements on one or more tables as one atomic change.",
      "Prints the id first. Exit code: 0 COMMITTED, 1 ABORTED, 2 refused or invalid, 3 UNKNOWN."
    })
public final class AlterCommand extends SubmitCommand {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Duration CHECK_PROGRESS_INTERVAL = Duration.ofSeconds(5);

  enum InvalidRowPolicy {
    ABORT,
    WAIT
  }

  static final class Script {
    @Option(
        names = {"-c", "--command"},
        paramLabel = "SQL",
        showDefaultValue = Visibility.NEVER,
        description = "The statements.")
    String sql = "";

    @Option(
        names = {"-f", "--file"},
        paramLabel = "FILE",
        description = "A file with the statements; - for standard input.")
    @Nullable Path file;
  }

  /** Parses the value of {@code --strategy}. */
  public static final class StrategyConverter implements ITypeConverter<Strategy> {
    @Override
    public Strategy convert(String text) {
      return Stream.of(Strategy.values())
          .filter(strategy -> StatusText.formatStrategy(strategy).equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(
              () -> new TypeConversionException("'" + text + "' is not auto, copy or in-place"));
    }
  }

  @ArgGroup(multiplicity = "1")
  Script script = new Script();

  @Option(
      names = "--strategy",
      paramLabel = "auto|copy|in-place",
      defaultValue = "auto",
      converter = StrategyConverter.class,
      description = "How shards build the new schema.")
  Strategy strategy = Strategy.AUTO;

  @Option(
      names = "--relocate",
      paramLabel = "auto|always|never",
      defaultValue = "auto",
      description = "Builds the partitions of busy shards on other shards, which then own them.")
  Relocation relocation = Relocation.AUTO;

  @Option(
      names = "--gateway-clients-only",
      description =
          "States that no client uses the adopted table directly, so more changes run in place.")
  boolean gatewayClientsOnly;

  @Option(
      names = "--retain",
      paramLabel = "D",
      converter = DurationConverter.class,
      description = "Keeps the old schema for this long after the commit, for `lockstep revert`.")
  @Nullable Duration retention;

  @Option(names = "--dry-run", description = "Validates and estimates the change; runs nothing.")
  boolean dryRun;

  @Option(
      names = "--check-data",
      description =
          "With --dry-run, reads every row under the throttle and lists up to "
              + InvalidRow.MAX_LISTED_COUNT
              + " that the change would reject.")
  boolean checkData;

  @Option(
      names = "--on-invalid-row",
      paramLabel = "abort|wait",
      defaultValue = "abort",
      description =
          "With wait, the status lists rejected rows and the change waits for their correction. It"
              + " implies --strategy copy and --relocate never.")
  InvalidRowPolicy invalidRowPolicy = InvalidRowPolicy.ABORT;

  private long lastProgressNanos = System.nanoTime();

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    ChangeRequest request = createRequest();
    if (dryRun) {
      return runDryRun(client, request);
    } else if (checkData) {
      throw new IllegalArgumentException("--check-data requires --dry-run");
    }
    return runSubmission(client, beforeSubmit -> client.submitChange(request, beforeSubmit));
  }

  private int runDryRun(ChangeClient client, ChangeRequest request)
      throws IOException, InterruptedException {
    List<DryRunReport> reports = new ArrayList<>();
    for (ChangePreview preview : client.previewChange(request)) {
      DryRunClient shards = client.createDryRun(preview, shardTimeout);
      reports.add(
          DryRunReport.of(
              preview,
              maxRowsPerSecond,
              shards.listDifferences(),
              checkData
                  ? shards.checkData(request.options().controls(), this::printCheckProgress)
                  : null));
    }
    output.printReport(
        reports.size() == 1 ? reports.getFirst() : DryRunReport.Group.of(reports),
        _ -> DryRunReport.printText(reports));
    return reports.stream().allMatch(DryRunReport::isSuccessful) ? 0 : ExitCodes.REFUSED;
  }

  private synchronized void printCheckProgress(long rowCount) {
    if (System.nanoTime() - lastProgressNanos >= CHECK_PROGRESS_INTERVAL.toNanos()) {
      System.err.printf(Locale.ROOT, "%,d rows checked%n", rowCount);
      lastProgressNanos = System.nanoTime();
    }
  }

  private ChangeRequest createRequest() throws IOException {
    List<String> statements =
        omitTimeoutSettings(
            StatementSplitter.splitStatements(
                script.file == null ? script.sql : readScript(script.file)));
    Map<String, String> settings = new HashMap<>();
    if (gatewayClientsOnly) {
      settings.put(ChangePlan.GATEWAY_CLIENTS_ONLY, "on");
    }
    if (retention != null) {
      settings.put(Retention.SETTING, retention.toMillis() + " ms");
    }
    return new ChangeRequest(
        changeId,
        omitTransactionBlocks(statements),
        settings,
        createOptions(strategy),
        relocation,
        invalidRowPolicy == InvalidRowPolicy.WAIT);
  }

  /** Removes each BEGIN and its COMMIT, because all statements form one atomic change. */
  private static List<String> omitTransactionBlocks(List<String> statements) {
    List<String> remaining = new ArrayList<>();
    int beginIndex = -1;
    for (String sql : statements) {
      Statement statement = Analyzer.analyzeStatement(sql);
      if (statement instanceof Statement.Commit && beginIndex >= 0) {
        remaining.remove(beginIndex);
        beginIndex = -1;
      } else {
        beginIndex = statement instanceof Statement.Begin ? remaining.size() : beginIndex;
        remaining.add(sql);
      }
    }
    return remaining;
  }

  /** A change bounds its own lock waits, and does not belong to a session. */
  private static List<String> omitTimeoutSettings(List<String> statements) {
    List<String> remaining = new ArrayList<>();
    for (String sql : statements) {
      String setting =
          switch (Analyzer.analyzeStatement(sql)) {
            case Statement.SetSetting set ->
                set.assignments().stream().map(Statement.Assignment::name).findFirst().orElse(null);
            case Statement.ResetSetting reset -> reset.name();
            default -> null;
          };
      if (setting != null
          && setting.matches("(lock|statement|transaction|idle_in_transaction_session)_timeout")) {
        System.err.println(
            "lockstep: ignoring "
                + setting
                + ": a change limits its own lock waits, and has no time limit");
      } else {
        remaining.add(sql);
      }
    }
    return remaining;
  }

  /** Reads UTF-8, or UTF-16 with a byte order mark, and converts CRLF to LF. */
  private static String readScript(Path file) throws IOException {
    byte[] bytes;
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw new IOException(file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
    }
    Charset charset = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xFE ? UTF_16 : UTF_8;
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replace("\r\n", "\n");
    } catch (CharacterCodingException failure) {
      throw new IOException(file + " is not valid " + charset, failure);
    }
  }
}
