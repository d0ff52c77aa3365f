package dev.lockstep.gateway.routing;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Command;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.SessionStateCheck;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The syntactic properties of a query that select its execution path. Each errs on the side of
 * true.
 *
 * @param callsUnknownFunction whether it calls a function or operator that may write or change
 *     session state
 * @param callsUserRoutine whether it calls a function that is not built in
 * @param castsToUnknownType whether it has a cast that may run a routine
 * @param locksExistingRows whether it has FOR UPDATE, FOR SHARE, ON CONFLICT, UPDATE or DELETE
 * @param takesAdvisoryLock whether it takes any advisory lock
 * @param takesSessionLock whether it takes an advisory lock that outlives the transaction
 * @param releasesAdvisoryLock whether it calls an unlock function
 * @param readsSequenceState whether it calls lastval or currval
 * @param callsNextval whether it calls nextval
 * @param readsAccessMode whether it can read transaction_read_only, which an autocommit read sets
 * @param setConfigCalls the argument lists of its calls to set_config
 */
public record StatementTraits(
    boolean callsUnknownFunction,
    boolean callsUserRoutine,
    boolean castsToUnknownType,
    boolean locksExistingRows,
    boolean returnsRows,
    boolean takesAdvisoryLock,
    boolean takesSessionLock,
    boolean releasesAdvisoryLock,
    boolean readsSequenceState,
    boolean callsNextval,
    boolean readsAccessMode,
    List<TokenRange> setConfigCalls) {
  static final StatementTraits NONE =
      new StatementTraits(
          false, false, false, false, false, false, false, false, false, false, false, List.of());

  /** STABLE functions that assign a transaction id or run queries. */
  private static final Pattern STATEFUL_FUNCTION =
      Pattern.compile("txid_current|pg_current_xact_id|\\w+_to_xml\\w*");

  private static final Pattern LOCK_FUNCTION =
      Pattern.compile("pg_(try_)?advisory_(xact_)?lock(_shared)?");

  private static final Set<String> SETTING_READERS =
      Words.parseSet("current_setting pg_settings pg_show_all_settings");

  /** The names in pg_operator, and the alias {@code !=}. */
  private static final Set<String> BUILT_IN_OPERATORS =
      Words.parseSet(
          "!! != !~ !~* !~~ !~~* # ## #- #> #>> % & && &< &<| &> * *< *<= *<> *= *> *>= + - -> ->>"
              + " -|- / < <-> << <<= <<| <= <> <@ <^ = > >= >> >>= >^ ? ?# ?& ?- ?-| ?| ?|| @ @-@"
              + " @> @? @@ @@@ ^ ^@ | |&> |/ |>> || ||/ ~ ~* ~<=~ ~<~ ~= ~>=~ ~>~ ~~ ~~*");

  public static StatementTraits analyzeQuery(ParsedQuery query) {
    Node tree = query.tree();
    boolean callsUnknownFunction = hasUnknownOperator(tree);
    boolean callsUserRoutine = false;
    boolean takesAdvisoryLock = false;
    boolean takesSessionLock = false;
    boolean releasesAdvisoryLock = false;
    boolean readsSequenceState = false;
    boolean callsNextval = false;
    List<TokenRange> setConfigCalls = new ArrayList<>();
    for (Node call : Calls.findCalls(tree)) {
      if (mayHaveSideEffect(call)) {
        String name = call.getName();
        callsUnknownFunction = true;
        callsUserRoutine |= Calls.isUnknown(call);
        boolean isLock = LOCK_FUNCTION.matcher(name).matches();
        takesAdvisoryLock |= isLock;
        takesSessionLock |= isLock && !name.contains("xact");
        releasesAdvisoryLock |= name.startsWith("pg_advisory_unlock");
        readsSequenceState |= name.equals("lastval") || name.equals("currval");
        callsNextval |= name.equals("nextval");
        if (name.equals("set_config")) {
          setConfigCalls.add(call.getTokens().getGroupContent(2 * call.getNames().size() - 1));
        }
      }
    }
    if (callsUnknownFunction || tree.containsKind(NodeKind.FIELD)) {
      SessionStateCheck.checkNoSeedCall(query.tokens());
    }
    return new StatementTraits(
        callsUnknownFunction,
        callsUserRoutine,
        tree.containsKind(NodeKind.TYPE)
            && !tree.findNodes(NodeKind.TYPE).stream().allMatch(Expressions::isBuiltInType),
        !tree.findNodes(
                NodeKind.UPDATE,
                NodeKind.DELETE,
                NodeKind.MERGE,
                NodeKind.LOCKING,
                NodeKind.ON_CONFLICT)
            .isEmpty(),
        query.isExplain()
            || query.getCommand() == Command.SELECT
            || tree.hasChild(NodeKind.OUTPUTS)
            || tree.hasChild(NodeKind.WITH)
            || tree.hasKind(NodeKind.MERGE),
        takesAdvisoryLock,
        takesSessionLock,
        releasesAdvisoryLock,
        readsSequenceState,
        callsNextval,
        query.getCommand() == Command.SELECT
            && tree.containsNode(node -> SETTING_READERS.contains(node.getName())),
        List.copyOf(setConfigCalls));
  }

  private static boolean hasUnknownOperator(Node tree) {
    for (Node operation : tree.findNodes(NodeKind.INFIX, NodeKind.PREFIX, NodeKind.ANY)) {
      for (String name : operation.getNames()) {
        if (!Character.isLetter(name.charAt(0)) && !BUILT_IN_OPERATORS.contains(name)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayHaveSideEffect(Node call) {
    return switch (Calls.getDependency(call)) {
      case NONE, CLOCK, STORAGE -> false;
      case SERVER -> STATEFUL_FUNCTION.matcher(call.getName()).matches();
      case VOLATILE ->
          !Calls.isValueGenerator(call) && !call.getName().equals("pg_partition_ancestors");
    };
  }
}
