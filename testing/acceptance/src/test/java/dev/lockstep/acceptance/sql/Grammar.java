package dev.lockstep.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates text from lines of the form {@code rule = alternative | alternative}. In an
 * alternative, {@code <rule>} is expanded, {@code <rule:1>} has the same expansion wherever it
 * recurs, {@code <rule!WORD>} has no such word, {@code ~} is an optional qualifier {@code t.}, and
 * an empty pair of braces is empty text.
 */
final class Grammar {
  private static final Pattern REFERENCE = Pattern.compile("<([a-z_]+)(:\\d)?(?:!(\\w+))?>|~|\\{}");

  /** Below this depth a rule takes its first alternative, which must lead to no recursion. */
  private static final int MAX_RANDOM_DEPTH = 9;

  private final Map<String, List<String>> rules = new HashMap<>();

  Grammar(String resourceName) throws IOException {
    try (InputStream input = getClass().getResourceAsStream(resourceName)) {
      new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" = ", 2))
          .forEach(
              rule ->
                  rules
                      .computeIfAbsent(rule[0], _ -> new ArrayList<>())
                      .addAll(List.of(rule[1].split(" \\| ", -1))));
    }
  }

  String generateText(String rule, Random random) {
    return expandRule(rule, random, 0);
  }

  private String expandWithout(String rule, String excludedWord, Random random, int depth) {
    String text;
    do {
      text = expandRule(rule, random, depth);
    } while (excludedWord != null && text.contains(excludedWord));
    return text;
  }

  private String expandRule(String rule, Random random, int depth) {
    List<String> alternatives = rules.get(rule);
    String alternative =
        alternatives.get(depth > MAX_RANDOM_DEPTH ? 0 : random.nextInt(alternatives.size()));
    Map<String, String> bindings = new HashMap<>();
    return REFERENCE
        .matcher(alternative)
        .replaceAll(
            match -> {
              if (match.group(1) == null) {
                return (match.group().equals("~") && random.nextBoolean()) ? "t." : "";
              }
              String text = expandWithout(match.group(1), match.group(3), random, depth + 1);
              return Matcher.quoteReplacement(
                  match.group(2) == null
                      ? text
                      : bindings.computeIfAbsent(match.group(), _ -> text));
            });
  }
}
