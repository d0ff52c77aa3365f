package dev.lockstep.sql.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerEffectsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          NEW.updated_at = now()                                              | MAPS_VALUES
          new."Updated" := CURRENT_TIMESTAMP AT TIME ZONE 'UTC' /* ; end */   | MAPS_VALUES
          NEW.version := OLD.version + 1; NEW.email := lower(NEW.email)       | MAPS_VALUES
          IF TG_OP = 'INSERT' THEN NEW.a := now(); ELSE NULL; END IF          | MAPS_VALUES
          IF NEW.a < 0 THEN RAISE EXCEPTION 'bad %', NEW.a; ELSIF NEW.a = 0 THEN RETURN NULL; END IF | MAPS_VALUES
          NEW.a := coalesce(NEW.a, now())                                     | COMPARES_VALUES
          NEW.age := 'now'::timestamptz - OLD.created_at                      | COMPARES_VALUES
          IF NEW.at > OLD.at THEN NEW.a := 1; END IF                          | COMPARES_VALUES
          IF NEW IS DISTINCT FROM OLD THEN NEW.at := now(); END IF            | COMPARES_VALUES
          IF ROW(NEW.*) <> ROW(OLD.*) THEN NEW.at := now(); END IF            | COMPARES_VALUES
          NEW.a := txid_current()                                             | UNKNOWN
          NEW.a := OLD.xmin                                                   | UNKNOWN
          NEW.a := nextval('ids')                                             | UNKNOWN
          NEW.a := current_setting('app.user')                                | UNKNOWN
          NEW.a := set_config('app.user', 'x', true)                          | UNKNOWN
          NEW.a := compute_value(NEW.a)                                       | UNKNOWN
          NEW.a := (NEW.a).compute_value                                      | UNKNOWN
          NEW.a := (SELECT 1)                                                 | UNKNOWN
          NEW.a := max(id) FROM audit                                         | UNKNOWN
          NEW.a[txid_current()] := 1                                          | UNKNOWN
          IF pg_try_advisory_lock(1) THEN NULL; END IF                        | UNKNOWN
          RAISE EXCEPTION '%', txid_current()                                 | UNKNOWN
          RAISE NOTICE 'written'                                              | UNKNOWN
          PERFORM pg_notify('channel', '')                                    | UNKNOWN
          INSERT INTO audit VALUES (1)                                        | UNKNOWN
          EXECUTE NEW.note                                                    | UNKNOWN
          RETURN modify_row(NEW)                                              | UNKNOWN
          """)
  void classifiesTheStatementsOfABody(String statements, TriggerEffects expectedEffects) {
    assertThat(TriggerEffects.analyzeBody("BEGIN " + statements + "; RETURN NEW; END;"))
        .isEqualTo(expectedEffects);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE id bigint := txid_current(); BEGIN RETURN NEW; END",
        "BEGIN RETURN NEW; EXCEPTION WHEN others THEN RETURN NULL; END",
        "BEGIN IF",
        "BEGIN NEW.a := 'unterminated",
        "unknown"
      })
  void acceptsNoOtherSyntax(String source) {
    assertThat(TriggerEffects.analyzeBody(source)).isEqualTo(TriggerEffects.UNKNOWN);
  }
}
