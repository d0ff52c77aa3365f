// Whether the selected change slows the clients' writes: their p99 against its budget.

import {createElement, createFigure, formatCount, formatMillis, setChildren} from './dom.js';

export const MIN_COMPLETE_COVERAGE = 0.95;

export function renderImpact(impact, isRunning) {
  if (impact === null || impact.answeredGatewayCount === 0) {
    setChildren('impact');
    setChildren('impact-note');
    return;
  }
  const {before, during, recent, budgetMillis, budgetExplicit} = impact;
  const figures = [
    [isRunning ? 'Now' : 'During the change', createVerdict(impact, isRunning ? recent : during)],
    ['p99 before', formatP99(before)],
    ['p99 during', formatP99(during)],
    [isRunning ? 'p99 of the last 15 s' : 'p99 after', formatP99(recent)],
    [budgetExplicit ? 'Budget (--max-write-p99)' : 'Budget', formatMillis(budgetMillis)],
    ['Failed during', during ? `${formatCount(during.failedCount)} of ${formatCount(during.writeCount)}` : 'unknown'],
  ];
  setChildren('impact', ...figures.map(createFigure));
  setChildren(
    'impact-note',
    during && during.coverage < MIN_COMPLETE_COVERAGE
      ? `A gateway was down or does not answer: the samples cover ${Math.floor(100 * during.coverage)}%` +
        ' of the gateways’ time during the change.'
      : '',
  );
}

/** Blocked writes occupy the clients' connections, so they delay more writes than the p99 shows. */
function createVerdict({overBudget, before}, period) {
  const createBadge = (state, text) => createElement('span', {class: `badge ${state}`}, text);
  if (overBudget !== false) {
    return overBudget ? createBadge('FAILED', 'over budget') : createBadge('UNKNOWN', 'unknown');
  }
  return period.blockedCount > before.blockedCount
    ? createBadge('degraded', `p99 within budget, but ${formatCount(period.blockedCount)} writes waited for over 1 s`)
    : createBadge('up', 'within budget');
}

function formatP99(point) {
  if (point === null || point.coverage === 0 || point.secondCount === 0) {
    return 'unknown';
  }
  return point.p99Millis === null ? 'no writes' : formatMillis(point.p99Millis);
}
