// One page of the list of changes, and links to the running ones.

import {describeRequest, isFinal} from './changes.js';
import {createElement, createRow, formatDateTime, getElement, setChildren} from './dom.js';

const MAX_SUMMARY_LENGTH = 70;

export function renderHistory(history, pageIndex, isStale, selectedChangeId) {
  const {changes = [], activeChanges = [], hasOlderPage = pageIndex > 0} = history ?? {};
  const otherLinks = activeChanges
    .filter(({id, state}) => !isStale && state === 'RUNNING' && id !== selectedChangeId)
    .map(({id, table}) => createLink(id, `${table} (${id})`));
  getElement('no-change').hidden = history === null || isStale || pageIndex > 0 || changes.length > 0;
  getElement('newer-changes').disabled = pageIndex === 0;
  getElement('older-changes').disabled = !hasOlderPage;
  setChildren('other-changes', ...(otherLinks.length > 0 ? ['Other running changes:', ...otherLinks] : []));
  setChildren('history-note', `page ${pageIndex + 1}`);
  setChildren('history', ...changes.map((status) => createHistoryRow(status, isStale)));
}

function createLink(changeId, label) {
  return createElement('a', {href: `#${new URLSearchParams({change: changeId})}`, title: changeId}, label);
}

function createHistoryRow(status, isStale) {
  const state = isStale && !isFinal(status) ? 'UNKNOWN' : status.state;
  const request = describeRequest(status);
  const summary = request.length > MAX_SUMMARY_LENGTH ? `${request.slice(0, MAX_SUMMARY_LENGTH)}…` : request;
  return createRow(
    createElement('span', {class: `badge ${state}`}, state),
    createLink(status.id, status.id),
    formatDateTime(status.submittedAt),
    createElement('code', {}, summary),
  );
}
