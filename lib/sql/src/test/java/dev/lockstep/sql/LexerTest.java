package dev.lockstep.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LexerTest {
  private static List<String> getValues(String sql) {
    return Lexer.tokenize(sql).stream().map(Token::value).toList();
  }

  @Test
  void decodesEveryStringForm() {
    assertThat(getValues("'c:\\' E'it\\'s\\n' $q$a$$b$q$ U&'d\\0061t' 'a''b' 'x' -- note\r\n'y'"))
        .containsExactly("c:\\", "it's\n", "a$$b", "dat", "a'b", "xy");
  }

  @Test
  void foldsOnlyUnquotedAsciiLetters() {
    assertThat(getValues("ÄBc \"A\"\"b\" a$1")).containsExactly("Äbc", "A\"b", "a$1");
  }

  @Test
  void truncatesIdentifiersAtCharacterBoundary() {
    assertThat(getValues("é".repeat(40))).containsExactly("é".repeat(31));
  }

  @Test
  void separatesSignsFromStandardOperatorsOnly() {
    assertThat(getValues("a>=-1 b#-c d@?e f::g 1.5e-3*/* c */$2"))
        .containsExactly(
            "a", ">=", "-", "1", "b", "#-", "c", "d", "@?", "e", "f", "::", "g", "1.5e-3", "*",
            "2");
  }

  @Test
  void skipsByteOrderMarkAndNestedComments() {
    assertThat(getValues("\uFEFF/* a /* b */ c */SELECT--x\r1")).containsExactly("select", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'a", "E'a\\'", "\"a", "\"\"", "$x$a$y$", "/* /* */"})
  void rejectsUnterminatedTokens(String sql) {
    assertThatThrownBy(() -> Lexer.tokenize(sql)).hasFieldOrPropertyWithValue("sqlState", "42601");
  }

  @Test
  void splitsOnlyAtStatementTerminators() {
    String function =
        "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END";
    assertThat(
            StatementSplitter.splitStatements(
                ";SELECT ';', $$;$$ /*;*/;; " + function + "; END --;"))
        .containsExactly("SELECT ';', $$;$$", function, "END");
  }
}
