// The summary of the selected change.

import {createFigure, formatConstant, formatCount, formatDuration, getElement, setChildren} from './dom.js';
import {describeBlockedOperation} from './nodes.js';

const TEXT_WITHOUT_ETA = {
  NOT_CONVERGING: 'not converging',
  INVALID_ROWS: 'until rows are corrected',
  OUTSIDE_WINDOW: 'outside the window',
};

export const isFinal = ({state}) => state === 'COMMITTED' || state === 'ABORTED';

/** Returns what remains valid of `lastView`, which may be null, when it cannot be refreshed. */
export function createUnknownView(changeId, lastView) {
  if (lastView && isFinal(lastView.status)) {
    return lastView;
  }
  const status = lastView?.status ?? {id: changeId, statements: [], moves: []};
  return {...lastView, status: {...status, state: 'UNKNOWN', percent: 0, progress: null, waitingFor: null}};
}

/** Returns the SQL of a change, or a description of a plain move, which has no statements. */
export function describeRequest({statements, moves}) {
  const lines = statements.length > 0
    ? statements.map((sql) => `${sql};`)
    : moves.map((move) => `Move ${move.partition} from shard ${move.sourceShardId} to shard ${move.targetShardId}`);
  return lines.join('\n');
}

export function renderChange(view, cluster) {
  getElement('change').hidden = view === null;
  // A hidden page does not poll, so its title must not have a state.
  document.title = view === null || document.hidden ? 'Lockstep' : `${formatTitle(view)} · Lockstep`;
  if (view === null) {
    return;
  }
  const {status} = view;
  const blocked = (cluster?.nodes ?? []).flatMap((node) => node.blocked).filter(({changeId}) => changeId === status.id);
  const hasPercent = status.percent > 0 || (status.state === 'RUNNING' && view.percentKnown);
  getElement('state').className = `badge ${status.state}`;
  Object.assign(getElement('percent'), {className: hasPercent ? status.state : 'invisible', value: status.percent});
  setChildren('state', status.state);
  setChildren('table', status.table ?? '');
  setChildren('change-id', status.id ?? '');
  setChildren('statements', describeRequest(status));
  setChildren('figures', ...listFigures(view).filter(([, value]) => value).map(createFigure));
  setChildren(
    'condition',
    status.state === 'UNKNOWN' ? 'The current state cannot be read.' : describeCondition(status),
  );
  setChildren('blocked', blocked.map(describeBlockedOperation).join('\n'));
}

function formatTitle({status, percentKnown}) {
  return status.state === 'RUNNING' && percentKnown ? `${Math.floor(status.percent)}% RUNNING` : status.state;
}

function formatPercent(percent, isKnown) {
  if (isKnown) {
    return `${percent.toFixed(1)}%`;
  }
  return percent === 0 ? 'unknown' : `at least ${percent.toFixed(1)}%`;
}

function listFigures({status, activity, percentKnown, startMillis, endMillis}) {
  const {progress, controls, moves} = status;
  const duration = formatDuration((endMillis - startMillis) / 1000);
  const planFigures = [
    ['Strategy', status.strategy && (status.statements.length > 0 ? formatConstant(status.strategy) : 'move')],
    ['Moves', moves.length > 0 && formatCount(moves.length)],
  ];
  if (status.state !== 'RUNNING') {
    return [...planFigures, ['Duration', isFinal(status) && duration]];
  }
  const hasRows = percentKnown && progress?.totalRows > 0;
  const isBuilding = ['COPYING', 'PREPARING', 'WAITING'].includes(activity);
  return [
    ['Progress', formatPercent(status.percent, percentKnown)],
    ['Phase', formatConstant(activity)],
    ...planFigures,
    ['Rows', hasRows && `${formatCount(progress.copiedRows)} of ${formatCount(progress.totalRows)}`],
    ['Rate', hasRows && isBuilding && progress.rowsPerSecond > 0 && `${formatCount(progress.rowsPerSecond)} rows/s`],
    ['Elapsed', duration],
    ['Remaining', isBuilding && describeRemainingTime(progress)],
    ['Controls', describeControls(controls)],
  ];
}

function describeRemainingTime(progress) {
  if (progress?.etaSeconds) {
    return formatDuration(progress.etaSeconds);
  }
  return TEXT_WITHOUT_ETA[progress?.condition] ?? 'unknown';
}

function describeControls({paused, maxRowsPerSecond, postponed, window: hours}) {
  const throttle = maxRowsPerSecond
    ? `${formatCount(maxRowsPerSecond)} rows/s per shard`
    : 'adaptive throttle';
  const windowText = hours && `window ${hours.start}-${hours.end} UTC${hours.closed ? ' (closed)' : ''}`;
  return [paused && 'paused', throttle, postponed && 'cutover postponed', windowText].filter(Boolean).join(', ');
}

function describeCondition({reason, waitingFor}) {
  return [reason && `Reason: ${reason}`, waitingFor && `Waiting for ${waitingFor}`].filter(Boolean).join('\n');
}
