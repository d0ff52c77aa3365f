// The summary of the selected change, and the list of all changes.

import {
  createElement,
  createRow,
  formatConstant,
  formatCount,
  formatDateTime,
  formatDuration,
  getElement,
  setChildren,
} from './dom.js';

const MAX_SUMMARY_LENGTH = 70;

export function renderChange(view) {
  const {status} = view;
  document.title = `${Math.floor(status.percent)}% ${status.state} · Lockstep`;
  getElement('state').className = `badge ${status.state}`;
  Object.assign(getElement('percent'), {className: status.state, value: status.percent});
  setChildren('state', status.state);
  setChildren('table', status.table ?? '');
  setChildren('change-id', status.id);
  setChildren('statements', status.statements.map((sql) => `${sql};`).join('\n'));
  setChildren('figures', ...listFigures(view).filter(([, value]) => value).map(createFigure));
  setChildren('condition', describeCondition(status));
}

function listFigures({status, startMillis, endMillis}) {
  const {progress, controls} = status;
  const isRunning = status.state === 'RUNNING';
  return [
    ['Progress', isRunning && progress && `${status.percent.toFixed(1)}%`],
    ['Phase', formatConstant(status.phase)],
    ['Strategy', status.strategy && formatConstant(status.strategy)],
    ['Rows', progress && `${formatCount(progress.copiedRows)} of ${formatCount(progress.totalRows)}`],
    ['Rate', progress && `${formatCount(progress.rowsPerSecond)} rows/s`],
    [isRunning ? 'Elapsed' : 'Duration', formatDuration((endMillis - startMillis) / 1000)],
    ['Remaining', progress?.etaSeconds && formatDuration(progress.etaSeconds)],
    ['Controls', isRunning && describeControls(controls)],
  ];
}

function createFigure([label, value]) {
  return createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value));
}

function describeControls({paused, maxRowsPerSecond, postponed}) {
  const throttle = maxRowsPerSecond
    ? `${formatCount(maxRowsPerSecond)} rows/s per shard`
    : 'adaptive throttle';
  return [paused && 'paused', throttle, postponed && 'cutover postponed'].filter(Boolean).join(', ');
}

function describeCondition({reason, waitingFor, progress}) {
  const slowestShards = (progress?.slowestShards ?? [])
    .map((shard) => `${shard.shardId} (${shard.percent.toFixed(0)}%)`)
    .join(', ');
  return [
    reason && `Reason: ${reason}`,
    waitingFor && `Waiting for ${waitingFor}`,
    slowestShards && `Slowest shards: ${slowestShards}`,
  ].filter(Boolean).join('\n');
}

export function renderHistory({lease, changes}) {
  getElement('no-change').hidden = changes.length > 0;
  setChildren('lease', lease.holder ? `epoch ${lease.epoch}, lease granted to ${lease.holder}` : '');
  setChildren('history', ...changes.map(createHistoryRow));
}

function createHistoryRow({id, state, submittedAt, statements}) {
  const sql = statements.join('; ');
  const summary = sql.length > MAX_SUMMARY_LENGTH ? `${sql.slice(0, MAX_SUMMARY_LENGTH)}…` : sql;
  return createRow(
    createElement('span', {class: `badge ${state}`}, state),
    createElement('a', {href: `#${new URLSearchParams({change: id})}`, title: id}, id),
    formatDateTime(submittedAt),
    createElement('code', {}, summary),
  );
}
